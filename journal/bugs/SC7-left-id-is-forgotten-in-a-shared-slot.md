# SC7: a host that had left a branch forgot an id, if the kept branch had used the same slot

State: fixed

Found by a model-run test of the fix of [SC3](SC3-id-of-a-left-term-is-saved-again.md), on real hosts.

**Cause.** A host that held an outcome of a slot did not look for another id there. And a slot had room for one id without a record, so the kept branch's id took that place when its round was pruned.

**Fix.** A host looks for both, also when it builds its index anew. A left branch's ids have a table of their own, which does not go by slot: see [TC2](TC2-ids-of-a-left-authority-are-forgotten.md).

**Test.** `TestIDOfALeftTermHidesNoneThatTheKeptBranchSavedInItsSlot`, `TestIDOfALeftTermOutlastsThePruningOfTheKeptRoundInItsSlot`.

**Cost.** See TC2.
