# IG15: an unfinished shed of a second authority was never ordered again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The feeder's gateway had that authority among its `other_authorities`. It paged.
- **Cause.** Pleas went only to the first authority.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). That authority's own proposers repeat it.
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice`
