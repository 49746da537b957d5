# VG1: a standby took a refused amount for the output's value, and lowered the true one in a sag

State: fixed

Found by reading, during the fix of [VB1](VB1-restarted-standby-forgets-a-lower-amount.md), and then shown on real hosts.

**How it showed.** A register with `confirm = "none"` had 60. An operator ordered 10, and the device was busy until that had expired. The standby took over, and sent the next sag's 30.

**Cause.** The writer tells of a command before that leaves. The standby took the output to have 10 from then on.

**Fix.** Until the machine's memory shows that a command was accepted, the standby takes the output to have the greater amount.

**Test.** `TestStandbyThatTakesOverLowersNoAmountThatTheDeviceMayStillHold`.

**Cost.** If a lower amount arrives and its answer is lost, the standby holds back a later shed for less than the old amount, and pages.
It does the same if it has been the writer since the boot, and a gateway of an earlier release has lowered the amount since. A model-run test showed both on real hosts.
The writer could mark a refusal apart from a lost answer, and say in its claim that it keeps the mark. Neither was tried.

**What is left.** A standby that shares no `/dev/shm` with its writer, or whose writer is of an earlier release, has only the first word. To distrust that would hold back a shed after every restore, and was not tried.
Its expected failure became `TestStandbyThatTakesOverLowersNoAmountThatTheDeviceMayStillHold`.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A level has a read-back, and each gateway goes by that. A standby never writes an unreadable amount of an old file.
Tests: `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`.
