# BR4: a follower gives up what archivers without their stores hold

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** Both archivers ran with read-only folders for 20 s. Followers got `data_loss` for six pruned tallies, even after the disks were back.
- **Cause, fix and cost.** Those of [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Tests.** `TestArchiverWithNoStoreEndsNoRefillAndProvesNoLoss`, `TestRecallGoesBackToWhereTheArchiversWereSilent`.
