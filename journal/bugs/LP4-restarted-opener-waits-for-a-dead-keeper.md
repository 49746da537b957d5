# LP4: after a quick restart, an opener waited for one dead keeper

State: fixed

Found by a model-run test of the fixes, on real hosts. With a deadline of 20 s, even an urgent motion opened after 10.9 s, and in version 7 after 0.9 s. The fix of [the order of proposals](../order-of-proposals.md) had brought it in.

**Cause.** Every start doubted its disk, and awaited each keeper for half a second and half a deadline.

**Fix.** Places are synced under the voucher, and a host notes on disk once it no longer waits for any. A start that has both, under the same manifest, waits for half a second at most.

**Rejected.** Not to wait at all: a copy can leave before its place is synced. To stop once most keepers have answered: after a lost disk, the slowest may hold the only copy.

**Cost.** That half second remains while a keeper is dead. The long wait remains after a reboot, a stop of over a minute, a move, or a manifest that came during the stop.

**Test.** `TestDeadKeeperHoldsUpOnlyAHostThatDoubtsItsDisk`.
