# FQ9: retyping `north` as `North` retired the authority

State: fixed

**Found** by a model-run test of pruning. The new authority saved an old id again.

**Cause.** The check for names that look alike skipped retired entries, even those that the same draft retires.

**Fix.** `enrol.CheckNew` compares new names of hosts, agents and authorities with all that were in use in the last manifest. `manifest verify` leaves that out, so old chains keep their verdict.

**Test.** `TestRetypedNameRetiresNothing`.

**Cost.** Changing only the case of a name takes two manifests.
