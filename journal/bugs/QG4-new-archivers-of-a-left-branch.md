# QG4: pruned tallies were lost if the left branch's archivers were new hosts

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** No host of the kept branch held a tally from before the fork, and the command had said that the tallies stay.

**Cause.** The fix of [QC4](QC4-left-branch-forgets-holders.md) excused any host that the kept branch lacked, or had retired.

**Fix.** The kept branch must name such an archiver, or revoke it.

**Test.** `TestNoBranchIsLeftThatHasAddedAnAgentOrAnArchiverElsewhere`.

**Cost.** It must bring the host in. If that gets another identifier, the host refuses its `data/`, and its rounds are only in the archive, as in [QC7](QC7-left-branch-forgets-tallies.md).
