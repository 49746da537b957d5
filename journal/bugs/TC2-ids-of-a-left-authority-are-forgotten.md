# TC2: hosts that left a branch forgot the ids of an authority that was founded on it

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** Two manifests with one number both founded `south`, which saved `shed-0` under one of them. Every host left that branch with its disk and with `--archive`. `shed-0` was then saved again.

**Cause.** Ids were kept by the authority's identifier and by slot. The kept branch may give that identifier to another authority, so a host erased all that it held under it, and ignored the archive's ids.

**Fix.** A left branch's ids are kept by the authority's name, each with the time of its slot (`history/leftids.go`). They hold for a day, also if the kept branch gives that name another identifier or period, or founds it later.

**Test.** `TestIDsOfAnAuthorityThatALeftBranchFoundedGoToItsNamesake`, `TestIDOfALeftBranchIsForgottenWhenItsTimeIsUp`. On real hosts the second proposal is now refused.

**Cost.** One more table, which is empty unless a host has left a branch, and one more look-up for each proposal and endorsement. Rows are deleted when their authority is pruned, so those of a name that is never founded again stay.

Hosts that never left, and new disks, are [SC3](SC3-id-of-a-left-term-is-saved-again.md).
