# XD6: an order just after a restart tripped a locked-out feeder

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Restart the dispatcher's host. At `not heard yet`, give the order, as the manual says.
- **How it showed.** A locked-out feeder trips, `shed` exits 0, and the restore cannot close it.
- **Cause.** The desk took feeders that it had not heard of as fit, and the gateway did not apply a lockout to a step's trip.
- **Fix.** A desk that has just started calls the roll before it plans. The gateway bars a step's trip under a lockout.
- **Cost.** Such an order waits for a round to open, and up to 2 s for the answers.
- **Tests.** `TestCentreThatHasJustStartedPicksNoLockedOutFeeder`.
