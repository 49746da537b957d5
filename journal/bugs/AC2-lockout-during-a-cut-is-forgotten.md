# AC2: a lockout that was set and cleared during a cut was forgotten

State: fixed

Found by a model-run test of dispatchers' orders, on real hosts.

- **How it showed.** The gateway missed the restore's first step. A later one closed the feeder, with no new order.
- **Cause.** The lockout counted from that step's own date.
- **Fix.** For a step it counts from when its order was given, or from the trip if that is later.
- **Cost.** A feeder that is locked out at any time in its turn stays off until a new order.
- **Tests.** `TestLaterStepClosesNothingThatWasLockedOutSinceItsOrderWasGiven`. The case `lockout-during-a-cut-is-forgotten` passes.
