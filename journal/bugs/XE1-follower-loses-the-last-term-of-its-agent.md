# XE1: follower loses the last term of its agent

State: open

Known issue (Reading history): Follower loses the last term of its agent.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. An agent follows with a cursor and names no authority. While it is away, tallies are saved with its votes and pruned, and a manifest takes it out of the electorate
- **How it shows.** 0 of 3 pruned tallies in 110 s, and no error. Later ones of that term come
- **What is right.** The tallies from the archivers, or `data_loss`
- **Cause, by reading.** `internal/protocol/vote/follow`: `recall` (recall.go) and `gapError` (gap.go) pass over a place whose use is `left`, though `owed` says that it is owed them
- **Tests.** None yet.
