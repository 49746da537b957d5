# VC1: after `--from` had skipped pruned rounds, every run of `archive` failed

State: fixed

Found by a model-run test of the fix of [UC3](UC3-archive-calls-unread-slots-stranded.md), which caused it, on real hosts. The gap began with pruned rounds and ended with some that the host held. Each run said to try again later.

**Cause.** A gap was read only from its first slot, and a pruned one is never settled.

**Fix.** Behind a pruned slot, the run goes on at the host's next outcome.

**Test.** `TestArchiveFillsThePartOfAGapThatLiesBehindPrunedRounds`.

**Cost.** None. `verify` and `decisions` still name what is left of the gap.
