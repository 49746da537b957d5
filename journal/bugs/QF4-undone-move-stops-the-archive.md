# QF4: after a move was undone and its hosts retired, `archive` stopped for good

State: fixed

Found by a model-run test of the fixes to history, on real hosts. Unused slots of the first term read `catching up`, though all its voters were up.

**Cause.** `empty` needed a quorum of every later term, even of one that began after the slot or never did.

**Fix.** A replaced term is not needed for a slot before its start, or before its date if a forced term has passed over it. The slots that such a term may have held are stranded once its hosts are gone.
And a term cannot begin unless the one before it stops. So a quorum of that one, on disks that are older than the passed manifest, can say that none of them has. The passed term then holds up nothing.

**Test.** `TestTermWhoseHostsNeverCameHoldsUpNoArchive`, `TestSlotFromBeforeATermWhoseHostsAreGoneReadsEmpty`, `TestMistakenMoveThatIsUndoneByForceLeavesNothingUnknown`.

**Cost.** Without that quorum, the unused slots of the wait are named as stranded, and the voters say that they are copying until the absent hosts are retired or revoked.
With it, a restored voter and all the liars that a term can bear could together hide a stop, if the passed term's voters are silent too.
