# QF4: after a move was undone and its hosts retired, `archive` stopped for good

State: fixed

Found by a model-run test of the fixes to history, on real hosts. Unused slots of the first term read `catching up`, though all its voters were up.

**Cause.** `empty` needed a quorum of every later term, even of one that began after the slot or never did.

**Fix.** A replaced term is not needed for a slot before its start, or before its date if a forced term has passed over it. The slots that such a term may have held are stranded once its hosts are gone.

**Test.** `TestTermWhoseHostsNeverCameHoldsUpNoArchive`, `TestSlotFromBeforeATermWhoseHostsAreGoneReadsEmpty`.

**Cost.** The unused slots between the mistaken manifest and the override are named as stranded. Until its absent hosts are retired or revoked, the voters say that they are copying.
