# SC3: an id that a left branch's term had saved was saved again

State: partly fixed

Found by a model-run test of the fix of [QC7](QC7-left-branch-forgets-tallies.md), on real hosts. The left branch had moved the authority, and its old voters voted again on the kept one.

**Cause.** Only the hosts that held the left term's tallies remembered their ids.

**Fix.** Each host that leaves with `--archive` takes the ids from it. A voter that has handed over to other hosts refuses to leave without it.

**Test.** `TestVotersThatHandedOverToALeftTermNeedItsArchiveAndSaveNoneOfItsIDs`.

**Cost.** Those voters need the archive even if the left term has saved nothing.

**What is left.** Hosts that never left, and new disks, do not get those ids. Hosts copy ids without records only below a mark, on the word of over a third of a term, and the kept branch has neither.
It belongs to what is left of QC7: the kept branch holds no trace of those tallies.
`TestIDThatALeftTermSavedOutlastsTheDisksThatLeft` is the expected failure.
