# PC12: after a slow sync or a pause, the actuator handed over an overtaken order with no mark

State: fixed

Found by a model-run test of the clients, with syncs of 2.5 s. "restore" came unmarked 4.6 s after "shed" was saved.

**Cause.** The actuator marked the order, and then synced its state.

**Fix.** If that took over a second, it asks and marks again. The gateway had the same mistake in [NA8](NA8-slow-disk-and-lockout.md).

**Test.** A case of `TestNoOldOrderPassesForANewOne`.

**Cost.** Up to 0.4 s more after such a stall.
