# XG22: a reserve closed 28 s late in a second sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The sag came 3 s after the restore had opened the reserve.
- **Cause.** That opening passed for a shed, whose expiry a close awaits.
- **Fix.** Only restores wait for that.
- **Cost.** None.
- **Tests.** `TestReserveIsClosedAtOnceInASagThatFollowsItsRestore`. The case `reserve-waits-30-s-in-a-second-sag` passes.
