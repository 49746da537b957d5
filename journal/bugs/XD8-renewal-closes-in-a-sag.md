# XD8: a renewal closed a feeder in a sag

State: fixed

Found by a model-run test of dispatchers' orders, on real hosts.

- **How it showed.** The gateway had missed the release, and its meter was dead.
- **Cause.** It took an unread meter for no sag, and relied on voters who had passed only a renewal.
- **Fix.** [Each close asks the gateway's own meter](../closes.md#the-gateways-own-meter). An unread one makes the close wait.
- **Cost.** While that meter is dead, the gateway closes no shed load. It pages.
- **Tests.** `TestNoCloseGoesWhileTheGatewaysOwnMeterShowsASagOrNothing`. The case `renewal-closes-a-feeder-in-a-sag` passes.
