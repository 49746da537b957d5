# IC1: a restart saved waiting proposals in another order

State: fixed

Found by three model-run tests of version 7, on real hosts. Four proposals of one agent waited, and their host was restarted cleanly. They were saved as 4, 1, 2, 3, and each command exited with 0.

**Cause.** A place was written with no sync. The store wrote it up to 2 s later, and dropped it even at a stop that was asked for.

**Fix.** Each new place is synced, and such a stop writes all that is left. Other hosts keep copies, in case the disk is lost. [The order of proposals](../order-of-proposals.md) has the design and its cost.

**Tests.** `TestWaitingProposalsKeepTheirOrderThroughACrash`, `TestAStopThatWasAskedForLosesNoWrite` and `TestWaitingProposalsKeepTheirOrderThoughTheDiskIsLost`.
One schedule in eleven draws restarts, new disks, moves, lost refusals, parallel tries, named slots and `urgent`, and judges the order by the first tries. With version 7's queue, 11 of the first 20 broke it.
