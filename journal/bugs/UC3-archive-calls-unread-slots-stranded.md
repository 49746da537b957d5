# UC3: an archive that reached back called saved slots stranded, and pruned empty ones for good

State: fixed

Found by a model-run test of the fix of [TC5](TC5-archive-never-gets-its-first-rounds.md), which caused it, on real hosts.
A run that was stopped on its way back exited with 0, and `verify` said that a saved slot had no outcome. In TC5's own case, a whole archive was said to have a gap in every later run.

**Cause.** The fix listed all the earlier slots as stranded before it had read them, to have them tried again. And pruned slots pass only on the word of the next round, which lay beyond the range.

**Fix.** What is unread stays a gap, and each run tries the gaps again. So those that `--from` has left are filled too. It exits with 1 if the gap is new, or its host holds an outcome there. The round after a range is read as well.

**Tests.** `e2e/archive_gaps_test.go`.

**Cost.** Each run reads each gap as far as its first slot that is not settled.
