# KW18: `archive` signed files that no index listed, and an archive that was cut back still verified

State: fixed

Known from the design of [archives](../archives.md). Cut the last rounds from a file and delete its index, and `verify` exited 0. The next run then signed the file.

**Fix.** A file that no index lists gives status 3. `archive` verifies every index before it builds on the last. It verifies an unlisted file, and asks the mesh about the slots after its last outcome, before it signs.
What the file lacks is added. A round that has been pruned since goes into the index as `missing`.

**Test.** `TestNoCommandPassesOverAHoleInAnArchive`.

**A folder that is cut back to an earlier run, whole,** is byte for byte the archive of that day, so only a date from outside can show it. `verify` says how far an archive reaches, and `--through DATE` demands that.
Each authority's files must reach the date, and so must the last index, which covers the proofs. `TestVerifyNoticesAnArchiveThatWasCutBackToAnEarlierRun`.

**Cost.** After a run that was cut short, `verify` exits 3 until the next run, and that run waits for a quorum.
