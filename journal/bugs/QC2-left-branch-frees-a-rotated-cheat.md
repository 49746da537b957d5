# QC2: leaving a branch freed a proved cheat whose key the kept one had rotated

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** `--leave-branch` said nothing of the culprit, which then opened a round under its next key.

**Cause.** The check looked for the convicted key in the kept branch, and took its absence for a readmission.

**Fix.** It goes by the host. That must be revoked or readmitted, whichever of its keys either branch has.

**Test.** `TestNoBranchIsLeftThatAloneHasProvedACheat`.

**Cost.** None.
