# EV1: a trip that had waited was called failed as it left

State: fixed

Found by a model-run test of the first fix of [EY3](EY3-last-gateway-to-hear-is-replaced.md), on real hosts. After waits of 14 to 18 s, 4 runs of 5 tripped a further feeder.

**Cause.** A trip's time to show was counted from its step, so the wait had used it up. The first report that no longer said "waits", with the contact still closed, made it a failure.

**Fix.** That time begins when the wait ends, once in a turn. With that alone, 3 runs of 10 still failed, and the one that we traced had the alarm of the wait in that report. So no alarm cuts that time short.

**Cost.** A stuck breaker whose trip has waited is made up for that much later. A lying gateway can put that off for about one more step's 30 s.

**Tests.** `TestTripThatHasWaitedGetsItsWholeTimeToShow` and `TestStuckBreakerWhoseTripHasWaitedIsMadeUpFor`.
