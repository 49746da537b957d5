# SC2: after `--leave-branch`, `qmesh log` called a sound log damaged

State: partly fixed

Found by a model-run test of the operator's tools, on real hosts. Version 3 cannot leave a branch.

**Cause.** A block's signature covers its manifest, and the left branch's blocks were checked against the kept one.

**Fix.** A block that fails is also tried against each branch in `manifests-left-*`. It counts only if it is sound there.

**Test.** `TestLogOfALeftBranchIsNoDamage`.

**What is left.** `qmesh audit` runs at another host, which may lack those manifests. It still calls such blocks damaged, which is no offence. The audited host would have to send them with its log, which was not tried.
`TestAuditCallsNoBlockOfALeftBranchDamaged` is the expected failure.

**Cost.** None.
