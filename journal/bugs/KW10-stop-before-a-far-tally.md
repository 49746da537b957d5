# KW10: a voter that had lost its disk signed a stop before a slot that it had endorsed

State: fixed

Found by the simulator. The voter endorsed under clocks that were hours ahead, lost its disk, and signed a stop at the true time. Beside one liar of four, that voids a saved tally.

**Fix.** A voter signs no stop until it has compared its history with the others, nor one at or before a lock or a record that any of them has shown. It stores the slot of such a lock.

**Tests.** `TestVoterWithANewDiskSignsNoStopBeforeASlotThatOthersShowItWasUsed` and `TestVoterKeepsALockThatItWasShownOverARestart`.

**Cost.** A voter with a new disk signs a stop some seconds later.

**Wrong guess.** At first it waited for all the ids of the term that stops. Quick manifests in a row then took a slot each, and the simulator missed owed rounds (seed 6597).

**What was left in version 4.** The one honest holder may be silent meanwhile. The voter then sees just what it would if that host were dead and no clock had ever been wrong, and there the handover must go on.

**Failed attempts.** Both made the voter wait for a quorum besides itself, which does end this bug and the second start of [KW12](KW12-recovery-without-a-dead-voter.md).

| Who waited | What broke |
| --- | --- |
| every voter that had restarted | A rotation is a restart, so one dead voter stopped the handover after one, and with it the rounds. `TestRotationCostsTheOldQuorumNothing` and two more tests failed |
| only one whose disk had been new (201e02d) | One dead voter, one new disk and a rotation stopped all rounds until the dead one was back or revoked. The simulator broke L1 in 8 of 4,000 schedules, against 4 of 28,000 without it |

Two ordinary faults then stopped all switching, to guard against four rare ones. So it was undone, and `TestDeadVoterAndANewDiskStopNoHandover` keeps that.

**Fix of the rest.** A restarted voter hears [its referees](../referees.md#a-plain-restart-and-a-dead-voter) before it signs a stop. A rotation is no restart, and a revoked voter is not waited for.
`TestEmptiedVoterSignsNoStopBeforeATallyWhoseHolderIsSilent` shows it.
