# KW10: a voter that had lost its disk signed a stop before a slot that it had endorsed

State: partly fixed

Found by the simulator. The voter endorsed under clocks that were hours ahead, lost its disk, and signed a stop at the true time. Beside one liar of four, that voids a saved tally.

**Fix.** A voter signs no stop at or before a lock or a record that another has shown it, and it stores such a lock's slot. One whose disk was new signs none at all until a quorum besides itself has shown
what it holds, or every voter that is still in the mesh has (`history/recall.go`). A restart does not end that wait.

**Tests.** `round/recall_test.go` and `TestVoterWithANewDiskSignsNoStopBeforeASlotThatOthersShowItWasUsed`.

**Cost.** If one of four voters is down and another has a new disk, a handover waits until the first is back or revoked.

**Wrong guess.** At first it waited for all the ids of the term that stops. Quick manifests in a row then took a slot each, and the simulator missed owed rounds (seed 6597).

**What is left.** A voter that is restored from a backup cannot tell that from a restart. If the one honest holder is silent, it sees just what it would if that host were dead and no clock had ever been wrong.

**Failed attempt.** Every restarted voter was made to wait in the same way. A rotation is a restart, so one dead voter then stopped each handover that followed one, and with it the rounds. `TestRotationCostsTheOldQuorumNothing` and two more tests failed.
