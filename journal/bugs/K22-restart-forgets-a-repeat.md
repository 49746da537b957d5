# K22: a restart of the receiver's host forgot the repeat that put a message in order

State: fixed

Found by the simulator, in seed 83033867 of version 5. Both ends were told.

- **How it showed.** The sender's host lost its disk a dozen times. A message that its agent had sent again became a gap, with 12 hours to live.
- **The trace.** Message 4 was first taken on a new disk, by a life that no neighbour told of the one before. So it looked like a backup's, older than what the receiver had had. At 10.8 s its agent repeated it in a life that was surely later. That copy reached the receiver's host, and waited behind two that nobody repeated. The host crashed at 11.2 s. The sender's host then got a disk with only the first copy.
- **Cause.** The lives of a run's repeats were kept only in memory, though the run was acknowledged on the strength of them.
- **Fix.** They go to the table `mail-inbox-retaken` first (`mailbox/retaken.go`).
- **Cost.** One row, and at most one more write, for a run whose own life is in doubt. Version 5 passes over the table.
- **What stays.** Messages 2 and 3 of that seed were never acknowledged, and nobody repeated them. They are gaps, for the reason in [PS3](PS3-message-sent-again-gets-a-gap.md).
- **Tests.** `TestRepeatThatPutsAMessageInOrderOutlastsARestartOnceAcknowledged`. Other fixes have drawn the seed anew.
