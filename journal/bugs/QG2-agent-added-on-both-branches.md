# QG2: a queued message vanished if both branches had added its sender, on different hosts

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** `--leave-branch` refused nothing, and the receiver got no gap.

**Cause.** The fix of [QC4](QC4-left-branch-forgets-holders.md) counted only moves.

**Fix.** An agent's first place counts too.

**Test.** `TestNoBranchIsLeftThatHasAddedAnAgentOrAnArchiverElsewhere`.

**Cost.** None.
