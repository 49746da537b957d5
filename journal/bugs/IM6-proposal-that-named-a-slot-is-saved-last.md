# IM6: a proposal that had named a slot was saved after a later one

State: fixed

Found by a model-run test of the clients. "restore" named a used slot and was refused, "shed" was saved, and the retry of "restore" followed it.

**Cause.** A proposal that had had no round was not marked as passed if either of the two named a slot. One that found the queue full had no place at all.

**Fix.** Each valid proposal takes a place, whatever its answer, and any later one passes it. Only those that wait together for named slots are in the order of their slots.

**Wrong guess.** At first there was no such exception. A standby books a slot two ahead and then asks for the next, so three drawn plays lost rounds that were owed.

**Cost.** An agent that names a far slot, and then has one with no named slot opened before it, loses the first.

**Tests.** `TestNamedSlotChangesNoOrder`, `TestProposalsThatWaitForNamedSlotsAreSavedInTheOrderOfThose` and `TestProposalThatFoundTheQueueFullFollowsNoLaterOne`.
