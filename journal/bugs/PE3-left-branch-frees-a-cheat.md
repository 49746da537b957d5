# PE3: leaving a branch freed a cheat that had been proved on it

State: fixed

Found by a model-run test of containment, on real hosts. After `--leave-branch` no host quarantined the cheat, and it opened a round that was saved.

**Cause.** Since [FQ1](FQ1-two-manifests-with-one-number.md) signatures cover their branch, so the proof is false on the other. Hosts took it for a damaged one.

**Fix.** The command refuses while a proof in `proofs/` holds only on the left branch, and the kept one still trusts that key.

**Test.** `TestNoBranchIsLeftThatAloneHasProvedACheat`.

**Cost.** The way back takes one more manifest in that case.
