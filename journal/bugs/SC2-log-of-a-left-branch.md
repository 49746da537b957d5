# SC2: after `--leave-branch`, `qmesh log` called a sound log damaged

State: fixed

Found by a model-run test of the operator's tools, on real hosts. Version 3 cannot leave a branch.

**Cause.** A block's signature covers its manifest, and the left branch's blocks were checked against the kept one.

**Fix.** A block that fails is also tried against each branch in `manifests-left-*`. It counts only if it is sound there.

**Test.** `TestLogOfALeftBranchIsNoDamage`.

**`qmesh audit`** runs at another host, which may lack those manifests. It says that it cannot check such blocks, and exits with 2. `TestAuditCallsNoBlockOfALeftBranchDamaged`.

**Cost.** After the first manifest, an audit says the same of a block that its host never signed, where it said "damaged". Neither is an offence. An entry that fails its checksum is still damage.
