# AC1: a restore that had waited closed a feeder at 48.8 Hz

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A new sag began while it waited for its shed to expire, and the only proposer was down.
- **Cause.** Only dispatchers' steps looked at the meter.
- **Fix.** [Each close asks the gateway's own meter](../closes.md#the-gateways-own-meter).
- **Cost.** While that meter is dead, the gateway closes no shed load. It pages.
- **Tests.** `TestRestoreThatWaitsForItsShedsExpiryClosesNothingInANewSag`. The case `waiting-restore-closes-in-a-new-sag` passes.
