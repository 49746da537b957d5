# XG26: a proposer with a new state never proposed the restore

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Other substations' feeders stayed off, and nothing paged.
- **Cause.** A start read only the orders that could still be in force.
- **Fix.** A gateway that may propose a restore reads all earlier orders, as one with a level did. A breaker's own gateway also pages once its restore has been due for two minutes.
- **Cost.** One reading of the authority's history for each new state, in the background.
- **Tests.** `TestProposerWithANewStateRestoresAShedOfLongAgo`, `TestShedThatNobodyProposesToRestorePages`. The case `proposer-with-a-new-state-never-restores` passes.
