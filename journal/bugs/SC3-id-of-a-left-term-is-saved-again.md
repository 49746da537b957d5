# SC3: an id that a left branch's term had saved was saved again

State: fixed

Found by a model-run test of the fix of [QC7](QC7-left-branch-forgets-tallies.md), on real hosts. The left branch had moved the authority, and its old voters voted again on the kept one.

**Cause.** Only the hosts that held the left term's tallies remembered their ids.

**Fix.** Each host that leaves with `--archive` takes the ids from it. A voter that has handed over to other hosts refuses to leave without it.

**Test.** `TestVotersThatHandedOverToALeftTermNeedItsArchiveAndSaveNoneOfItsIDs`.

**Cost.** Those voters need the archive even if the left term has saved nothing.

**What that left.** Hosts that never left, and new disks, do not get those ids. Hosts copy ids without records only below a mark, on the word of over a third of a term, and the kept branch has neither.
It belongs to what is left of QC7: the kept branch holds no trace of those tallies.


**Tried.** A host that copies ids asked for those above the mark too, and took them on the word of over a third. That test then passed.
Done at every start, it asked all voters where a sample should do (`TestStartInALargeElectorateGreetsOnlyASample`). Done only on new disks, with or without joining voters, it still held up handovers:
in `TestLiarStopsNoTermWhileTheNextHasNoQuorum` the terms were no longer ready in time. None was kept. Every network would pay for it, and a host that never left asks for nothing.
A host would need to hear from its peers that there are such ids, and their answers have no field for that.

**Second fix.** Every host reads the left terms' ends in the manifest, and refuses the ids that may lie in them: those dated before the end, and for a day all undated ones. See [QC7](QC7-left-branch-forgets-tallies.md).

**Test.** `TestIDThatALeftTermSavedOutlastsTheDisksThatLeft`.
