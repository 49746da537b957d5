# BR5: a first archive on an archiver that lacks its history exits with 0

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** One archiver had no store or a new disk, and the other was off. A first `archive` there had 0 of 6 pruned tallies, and said nothing.
- **Cause.** The command took any archiver for whole, and noted the lack only in the index.
- **Fix.** The run names it and exits with 1. Later runs ask again, as before, and `verify` names it until then. A refusal would leave no archive at all after a true loss.
- **Cost.** None.
- **Tests.** `TestFirstArchiveOnAnArchiverThatLacksPrunedRoundsSaysSo`.
