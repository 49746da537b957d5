# XE7: stream on an archiver skips tallies

State: open

Known issue (Reading history): Stream on an archiver skips tallies.

Found by a model-run test of version 5, on real hosts.

- **Steps.** An archiver that does not vote is recovered from a backup. A stream there resumes from an old cursor before it has refilled
- **How it shows.** 0 of 5 pruned tallies in 120 s, and no error, though the host has copied them. In a random run a Go follower there also skipped two live tallies
- **What is right.** All five
- **Cause, by reading.** `history/pruned.go`: `Pruned` is false while the host copies and once it holds the slot, so nothing is recalled. But an archiver's copies reach no `Feed.onResult`, and the store is read only in `Attach`
- **Tests.** None yet.
