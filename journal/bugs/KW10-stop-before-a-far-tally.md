# KW10: a voter that had lost its disk signed a stop before a slot that it had endorsed

State: partly fixed

Found by the simulator. The voter endorsed under clocks that were hours ahead, lost its disk, and signed a stop at the true time. Beside one liar of four, that voids a saved tally.

**Fix.** A voter signs no stop until it has compared its history with the others, nor one at or before a lock or a record that any of them has shown.
`TestVoterWithANewDiskSignsNoStopBeforeASlotThatOthersShowItWasUsed` shows it.

**Wrong guess.** At first it waited for all the ids of the term that stops. Quick manifests in a row then took a slot each, and the simulator missed owed rounds (seed 6597).

**What is left.** The one honest holder may be silent meanwhile. The voter then sees just what it would if that host were dead and no clock had ever been wrong, and there the handover must
go on. To wait for a quorum besides itself would let one dead voter and one rotation stop every handover, since a rotation is a restart and a restart may be an old disk. So the simulator keeps its excuse for this one stop.
