# QZ1: a pruned tally read `archived` until new archivers had copied it

State: fixed

Found by a model's rerun of the case of [PB1](PB1-new-host-spreads-a-refused-manifest.md), on real hosts.

**Cause.** A read asked only the archivers of the newest manifest.

**Fix.** It asks the former ones too.

**Test.** `TestPrunedTallyIsReadFromAFormerArchiverUntilTheNewOnesHaveIt`.

**Cost.** A host that knows of a mark reads each old manifest once. While a former archiver is down and not retired, a pruned slot without a round takes 4 s to read.
