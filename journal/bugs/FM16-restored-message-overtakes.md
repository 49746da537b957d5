# FM16: after a start in 1970, a restored "open" was delivered after "close"

State: fixed

**Found by** a model-run test of clocks, on real processes.

**Cause.** Messages of different disks are ordered by the incarnation's number, which is the clock at its start. With a new disk, a dead clock and no peer that remembered, "close" counted as older than the backup.

**Fix.** A message's life is raised to the true time of the start, once the neighbours' clocks or the manifest's date show that the host's was behind. It is stored, and told to the other host.

**Test.** `TestBackupDoesNotOvertakeWhatANewDiskSentUnderASlowClock`.

**Cost.** One more kind of record. The order of two disks still rests on the middle clock: if most are behind by less than the manifest's age, and every peer has restarted, nothing shows which came first.

**Not built.** A new incarnation at each such correction, which would make voters sit out. Stamping lives at the receiver, which would make gaps of a host's own waiting messages at its next restart.
