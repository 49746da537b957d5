# IG3: a feeder that was closed near the threshold was never shed again

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The proposer's meter read 0.02 Hz below the others. SCADA closed the feeder, and at 49.2 Hz nothing was proposed.
- **Cause.** For the proposer the event lasted. For the breaker's gateway it had ended, so the close was no alarm.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging).
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice` and `TestGatewayPagesWhileItsMeterAsksForABreakerThatStaysClosed`
