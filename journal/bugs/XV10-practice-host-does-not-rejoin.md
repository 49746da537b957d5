# XV10: a host of the practice grid does not rejoin

State: open

Known issue (Recovering and upgrading): A host of the practice grid that is killed and started by hand does not rejoin it.

Found by a model-run test of the console.

- **How it showed.** It connected to no neighbour.
- **Cause.** Not looked into.
- **Fix.** None has been tried.
- **Cost.** None that is known.
- **Tests.** None yet.
