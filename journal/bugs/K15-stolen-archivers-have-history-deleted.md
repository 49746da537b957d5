# K15: stolen archivers had history deleted

State: fixed

Found by a model-run review of version 5's manual, journal and tests.

- **How it showed.** Two stolen archivers could give receipts, wait until the others had deleted, and then delete their own copies. Seven voters should bear two thefts.
- **Cause and fix.** Those of [LS7](../shares.md). No word of an archiver makes a voter delete its share, so a thief needs f + 1 hosts, which is more than the brief allows.
  Readers ask those voters too, and new archivers refill from them.
- **Test.** `TestArchiversThatGaveReceiptsAndThenDeletedAllTakeNoTally`.
