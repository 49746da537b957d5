# KW14: hosts delete once two archivers hold a round, however many are named

State: partly fixed

Found by a reading of the code, and shown by a model-run test of pruning: two lost disks lost day-old tallies.

**Fix.** A mark and each deletion need every archiver that is not quarantined, and at least two.

**Cost.** A dead archiver stops all deleting until the manifest drops it.

**Left.** Pruning still passes a slot whose voters have been revoked, and drops its lock. A mark would have to list such slots as exceptions.

**Test.** `TestNothingIsDeletedUntilEveryArchiverHoldsIt`.
