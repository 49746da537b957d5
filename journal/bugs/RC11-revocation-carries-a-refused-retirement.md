# RC11: any revocation in a refused manifest let a new host spread it

State: fixed

Found by a model-run test of the first fix of [RC7](RC7-old-voters-refuse-an-override.md), on real hosts. That fix caused it. The last holders of a tally halted.

**Cause.** A revocation was exempt from the check, even on a host that reached all others.

**Fix.** Only an override is. A revocation is refused where `publish` would refuse it, and a host that is cut off takes it anyway.

**Test.** `TestRevocationCarriesNoRefusedRetirementAndLeavesNoHostUnlinked`.

**Cost.** None.
