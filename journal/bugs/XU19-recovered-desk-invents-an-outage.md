# XU19: a recovered desk invented an outage

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Back up a dispatcher's host after an order. The order ends, with no further backup. Later a crew opens and closes that feeder. Recover the host.
- **How it showed.** `qmesh outages` has the feeder off from the shed until the crew's close: 38 s, where it was 3 s. The page says only that times may be lacking.
- **Cause.** It ended the outage at the breaker's last move, which was a crew's.
- **Fix.** The gateway reports when the step's close took, and whether the breaker has moved since. An end that nothing dates is marked `end_unseen`.
- **Tests.** `TestDeskThatWasAwayBooksNoTimeForWhichAFeederWasOn`.
