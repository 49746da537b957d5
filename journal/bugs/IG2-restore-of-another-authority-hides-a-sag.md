# IG2: a restore of an authority that the proposer does not obey hid a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A second authority closed the feeder in a lull. The sag returned, and the feeder stayed closed, with no page.
- **Cause.** The proposer went by its own past orders, and the breaker's gateway by its newest.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging).
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice` and `TestGatewayPagesWhileItsMeterAsksForABreakerThatStaysClosed`
- **Cost.** The trip waits for the next repeat: up to `valid_for`.
