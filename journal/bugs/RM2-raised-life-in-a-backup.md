# RM2: a backup from a start among fast clocks overtook later messages

State: fixed

**In version 5.** No clock orders lives any more ([mail-lives.md](../mail-lives.md)). `TestTwoRestoresOfARaisedLifeKeepOrder` passes, and the simulator finds the bug if lives are ordered by the clock again. The rest of this page tells of version 4.

**Found by** the simulator, in seed 2000015575 of ed966628. It was not tried on real hosts.

**How it showed.** A host started while most clocks around it were 4 hours ahead, queued "open", and was backed up. On another disk it sent "close". The backup was restored, and "open" was delivered.

**Cause.** The fix of [FM16](FM16-restored-message-overtakes.md) raised its life by those clocks. Only that disk knew of it, so the next one started below.

**Fix.** A run says which lives its host passed over against its own clock. One of those at the receiver counts as later. A clock from before the manifest's date is wrong for sure, and leaves no such doubt.
A receiver that lifts a running host above a life that it has seen now lifts it by 64, since the backup may have restarted.

**Tests.** `TestBackupFromAStartAmongFastClocksOvertakesNothing`. `TestRaisedLivesOfOneDiskMakeNoGap` and `TestHostThatAlwaysStartsIn1970MakesNoGapAfterALostDisk` guard against false gaps.

**Cost.** About 14 bytes for each run of such a host. Say that a host's clock is slow by ten minutes, and it loses its disk within ten minutes of a start. What it then queues becomes a gap if it restarts before that has left.

**What is left.** Until the true time reaches a raised life, each start counts one on from its disk. Two copies of that disk can reach the same life, and if both are restored, order can break.
It can also break after a second raise by fast clocks, or if a receiver that has lifted a message moves away and back. `TestTwoRestoresOfARaisedLifeKeepOrder` is an expected failure.
With such starts added as a step to `TestNoOrderOfDisksBreaksTheOrderOfMessages`, 5 of 1,600 schedules broke order, each after several restores.

**Tried.** Raising no life while the host's own clock is plausible. The expected failures of this bug and of QM1 then pass.
But one clock that is 30 s slow on a new disk lets "open" follow "close" after a single restore, where now it takes a majority of fast ones and two. `TestPlausibleSlowClockOnANewDiskLetsNoBackupOvertake` shows that.

We also had each start add a sixteenth of the time since the last, so that copies of a disk reach different lives, and the true time still catches up. The expected failure then passes.
But the life soon passes the 64 by which a receiver lifts a later disk, and a single restore breaks the order in `TestBackupFromAStartAmongFastClocksOvertakesNothing`. Neither was kept.

**Not built.** Having the incarnation's number take up the life, so that peers remember it: they never hear of a start that is cut off, and those are the ones that leave messages queued.
Letting a raised life run on with the clock: it would stay ahead for good, and each later loss of a disk would make gaps.
