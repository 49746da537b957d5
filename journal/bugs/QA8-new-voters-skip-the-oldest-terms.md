# QA8: new voters skipped the oldest terms, and the last copies were retired

State: fixed

Found by a model-run test of handovers, on real hosts.

**How it showed.** An authority moved three times, by the manual and with no fault. Its last voters held the second and third terms' tallies, and none of the first. `publish` retired those who did, and an id was saved again.

**Cause.** The new voters had old boundaries, and compared with terms whose hosts were all retired. They noted that they held all from before those, and did not ask again when they learned of the third.

**Fix.** A host outside a term takes nobody's absence for an answer while a later term may have begun.

**Test.** `TestNewVotersWithOldBoundariesCopyTheOldestTerm`.

**Cost.** Such a host says that it is copying until it knows which term is in force.
