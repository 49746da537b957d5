# FH18: under fast clocks, prune deletes a tally in force and forgets its id

State: fixed

Found by a model-run test of clocks. The id was then saved with the opposite winner.

**Cause.** Force, age and the memory of ids went by the wall clock.

**Fix.** All three go by the steady clock, which counts only time that has passed since the round, or that a manifest's date vouches for.

**Test.** `TestStepOfAllClocksDeletesNoTallyInForceAndForgetsNoID`. Two tests that aged rounds by a bare step of the clocks now add a dated manifest.
`prune` sends its `--keep` to the host, which applies it by the steady clock too: `TestPruneAgesNoRoundByAStepOfTheClocks`.

**Cost.** After downtime or a step of the clocks, pruning waits until that time has passed again, or a manifest is dated after it.
