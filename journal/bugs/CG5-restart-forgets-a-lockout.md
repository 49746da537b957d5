# CG5: a restart forgot a lockout

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A shed feeder's lockout read 1 for 5 s. The gateway restarted, and the rotation closed the feeder with no new order.
- **Cause.** The permit was stored, and the lockout's history was not.
- **Fix.** The permit holds when the lockout was last set. Each new setting outdates all earlier states.
- **Cost.** After a restart, an order that was given within 12 s of the lockout's end is barred too.
- **Tests.** `TestRestartForgetsNoLockoutThatBarsARotation`.
