# XE2: follower skips a term between two polls

State: open

Known issue (Reading history): Follower skips a term between two polls.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. The same follower is away while its agent joins an electorate, votes, and leaves it
- **How it shows.** 0 of 3 tallies, and no error, though its host holds them
- **What is right.** Its outcomes from that manifest's date (spec/api.md#cursors)
- **Cause, by reading.** `follow/position.go`: `authorities` looks only at the newest manifest, and `position` then moves `byDefault` past the others
- **Tests.** None yet.
