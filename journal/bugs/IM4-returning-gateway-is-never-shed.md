# IM4: a gateway that returned in a lasting sag was never shed

State: fixed

Found by a model-run test of the clients, on real hosts.

- **How it showed.** It was back over 30 s after the shed's expiry, and paged.
- **Cause.** It pleaded only for 30 s from the expiry.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging).
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice`
