# SC2: after `--leave-branch`, `qmesh log` called a sound log damaged

State: fixed

Found by a model-run test of the operator's tools, on real hosts. Version 3 cannot leave a branch.

**Cause.** A block's signature covers its manifest, and the left branch's blocks were checked against the kept one.

**Fix.** A block that fails is also tried against each branch in `manifests-left-*`. It counts only if it is sound there.

**Test.** `TestLogOfALeftBranchIsNoDamage`.

**Cost.** None. `qmesh audit` runs at another host, which lacks those manifests. It still calls such blocks damaged, which is no offence, and the manual says so.
