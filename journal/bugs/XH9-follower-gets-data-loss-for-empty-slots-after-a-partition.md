# XH9: follower gets data loss for empty slots after a partition

State: open

Known issue (Voting): Follower gets data loss for empty slots after a partition.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A standby is cut off for 45 s, and both it and the acting host propose 28 times. The rounds are pruned. Both archivers hold all outcomes
- **How it shows.** A follower gets every outcome, and also `data_loss` some 20 times, for empty slots, "stranded". In some runs so does one that was never away
- **What is right.** No `data_loss`
- **Cause, by reading.** A mark joins its oldest unnamed spans beyond 32, empty slots included (`history/exceptions.go`, `newMark`). `follow/gap.go`, `lacksPruned`, takes each such slot for a round. This is not RA2's cause
- **Tests.** None yet.
