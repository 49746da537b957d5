# LS7: a pruned tally had fewer copies than its electorate tolerates faults

State: fixed

Found by a model that held the manual's promises against the brief.

- **How it showed.** Seven voters tolerate two faults. With two archivers, and both dead, a pruned tally read `archived`.
- **Cause.** A host deleted a round once every archiver held it, and two archivers were enough for any electorate.
- **Fix.** Voters keep the copies that are lacking for f + 1 (`history/share.go`). [Shares](../shares.md) has the design, its cost and the options that were rejected.
- **Tests.** `TestPrunedTallyOutlivesBothArchivers` and the others in `history/share_test.go`, `TestPlanAndDraftRefuseAHistoryThatDoesNotFit`.
