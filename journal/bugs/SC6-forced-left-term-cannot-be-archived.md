# SC6: a side that had forced a handover on its own branch could not leave it by the manual

State: fixed

Found by a model-run test of the fix of [QC7](QC7-left-branch-forgets-tallies.md), on real hosts. Nothing was lost.

**Cause.** `archive` rightly stops at the old term's last slots, whose quorum is on the other branch. Neither the refusal of `--leave-branch` nor the manual said how to get past them.

**Fix.** Both now name `--from`.

**Test.** `TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatChangedARule`.

**Cost.** None.
