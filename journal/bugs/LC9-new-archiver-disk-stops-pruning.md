# LC9: an archiver's new disk stopped all pruning for the age of the manifest

State: fixed

**Found** by a model-run test of the core, on real hosts. A manifest of 120 s gave a stall of 122 s, so one of months would give months.

**Cause.** A new disk knows that time has passed only up to the manifest's date. Voters learn the rest from greetings, and an archiver with no vote greeted nobody. So it held expired tallies in force, and gave no receipt past them.

**Fix.** An archiver greets the voters of each authority that is not retired, and takes the time from their answers. In that case pruning now went on after 6 s.

**Cost.** About twelve small requests for each authority when an archiver starts, or its clock jumps. Authorities share most of them.

**Test.** `TestArchiverWithANewDiskHoldsUpNoPruningUnderAnOldManifest`.
