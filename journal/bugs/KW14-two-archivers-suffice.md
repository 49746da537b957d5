# KW14: hosts deleted once two archivers held a round, and dropped the lock of a stranded slot

State: fixed

Found by a reading of the code, and shown by a model-run test of pruning: two lost disks lost day-old tallies.

**Cause.** "Two" was fixed in the code, however many archivers were named. And a mark covered any stranded slot, though its revoked hosts may have learned it as saved.

**Fix.** A mark and each deletion need every archiver that is not quarantined, and at least two.
A stranded slot in which some voter holds the lock of a tally stays an exception of the marks. Later voters and archivers note such slots from the survivors' pages (`history/locks.go`).

**Tests.** `TestNothingIsDeletedUntilEveryArchiverHoldsIt`, `TestPruningKeepsTheLockOfATallyThatOnlyRevokedHostsLearned`.

**Cost.** A dead archiver stops all deleting until the manifest drops it. A stranded slot with a lock reads `overdue` for good, and takes one of a mark's 64 exceptions.

**Wrong guess.** That each voter could go by its own lock. Only a term's own voters keep one, so two new voters signed the slot away.
To except every stranded slot would stop pruning for good once an opener had gone on without its quorum for 64 scattered rounds.
