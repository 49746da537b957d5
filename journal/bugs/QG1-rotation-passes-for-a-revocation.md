# QG1: leaving a branch trusted a revoked host again, if the kept one had rotated its key

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** The stolen host joined under its next key, and its message was delivered.

**Cause.** The fix of [PD3](PD3-left-branch-takes-a-revocation-along.md) asked only whether the kept branch trusted the common key.

**Fix.** The check goes by names, over every manifest since the fork. A revocation or a readmission shuts out the machine, and so the keys that it rotates to.

**Test.** `TestRotationOnTheKeptBranchIsNoRevocation`.

**Cost.** None.
