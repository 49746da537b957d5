# SC7: a host that had left a branch forgot an id, if the kept branch had used the same slot

State: partly fixed

Found by a model-run test of the fix of [SC3](SC3-id-of-a-left-term-is-saved-again.md), on real hosts.

**Cause.** A host that held an outcome of a slot did not look for another id there.

**Fix.** It does, also when it builds its index anew.

**Test.** `TestIDOfALeftTermHidesNoneThatTheKeptBranchSavedInItsSlot`.

**Cost.** None.

**What is left.** A slot has room for one id without a record. If the kept branch's round there is pruned within the day, its id takes that place. The left term's id can then be saved again, though no disk was lost, which [SC3](SC3-id-of-a-left-term-is-saved-again.md) needs.
`TestIDOfALeftTermOutlastsThePruningOfTheKeptRoundInItsSlot` is the expected failure. Room for several ids in a slot would change a stored table, and was not tried.
