# FH7: a rotated voter counts as gone, so pruning destroys a saved tally

State: fixed

Found by a model-run test of pruning. Archives and archivers passed the slot too.

**Cause.** `depleted` counted every new key as a lost voter, though a rotated one keeps its old key. The term's slots then counted as stranded.

**Fix.** A rotation depletes nothing. An archiver passes a depleted term's slot only once each of its remaining voters has pledged it.

**Test.** `TestRotatedVoterStrandsNoSlot`.

**Cost.** A voter of a depleted term that is down, and not revoked, leaves its empty slots unsettled for the archivers.
