# KN26: a thief passes a dispatcher's limit if most voters have lost their count

State: partly fixed

Known issue (wrong): A stolen dispatcher's host can shed more than its limit if most voters have lost their disks, and the earlier steps are pruned or not read again yet, or if most still run version 6.

Found by a model-run reading of the journal and the code, in what [K9](K9-blocked-closes-pass-the-limit.md) left.

- **How it showed.** Each voter stores its own count of tripped feeders. On the bench, one on a new disk voted for a second 30 MW under a limit of 30, two hours after the first. It has not been run on real hosts.
- **Cause.** It counted only the last hour's steps, though it reads the whole history for the directives.
- **Fix, for all that can still be read.** A gateway with a new state counts those older steps too, and their words. So does one that has restarted while it read them, or whose state is an old copy.
- **Tests.** `TestVoterOnANewDiskCountsTheTripsThatNoWordHasEnded`, `TestVoterThatRestartsWhileItReadsTheHistoryCountsTheRest`. `TestVoterOnANewDiskCountsATripWhoseStepIsPruned` is expected to fail.
- **Without the fix,** by a model-run second reading. Both tests fail. The first also fails without the old steps' words, and the second if only a new state counts.
- **Cost.** Steps of version 6 carry no words. So such a voter counts all that those ever tripped, until the next order's steps have brought the words.
- **What is left.** Two runs give a new voter the same tallies. In one a pruned step has a feeder off, and in the other none has. Only that feeder's gateway can part them, and its word comes through the thief.
  To count every feeder until its word has come would let one dead gateway stop an honest shed, and so would a long history, if votes waited until it was read.
