# XH7: decisions omits the tallies of a waiting move

State: open

Known issue (Voting): Decisions omits the tallies of a waiting move.

Found by a model-run test of version 5, on real hosts.

- **Steps.** An authority's earlier rounds are pruned. A move to hosts that are off is published with `--anyway`, and then one to running hosts. The old voters save three tallies. `qmesh decisions --from --to` runs on a new voter
- **How it shows.** An empty list, no warning, exit status 0
- **What is right.** The three rows, or their times and status 1
- **Cause, by reading.** `history/oldest.go`, `oldestOfQuorum`, asks only the newest electorate, though it has not begun. Its hosts count as caught up, and say that there is no round (`pledge.go`, `report`). `decisions` begins at that extent
- **Tests.** None yet.
