# IG13: a proposer whose only row closes a reserve never ordered a shed again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Another substation's feeder, whose device had been cut off, was never tripped. It paged.
- **Cause.** The shed counted as a restore there, so no plea was heeded.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). The pleas are gone.
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice`
