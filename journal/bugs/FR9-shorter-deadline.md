# FR9: after a manifest shortens the deadline, a read ends a running round

State: fixed

Found by a model-run test of pruning.

**Cause.** Pledges and reads went by the newest manifest's deadline.

**Fix.** They go by the longest deadline of any term whose rounds may still be running.

**Test.** `TestShorterDeadlineLetsNoReadEndARunningRound`.

**Cost.** After a deadline is shortened, slots read `empty` as late as before, until the old term has ended.
