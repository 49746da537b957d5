# ID10: an order made up for a renamed feeder that was still off

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** 18 MW stayed off for 12, and no line said so.
- **Cause.** The amount left out feeders that had left the table.
- **Fix.** They count. A retired row is followed under the name that has its contact now, so its close is seen. `qmesh acknowledge` ends one that nobody can see.
- **Test.** `TestRenamedFeederCountsUntilItIsSeenClosedUnderItsNewName`.
- **Cost and notes.** An older test demanded the third feeder, and now demands two.
