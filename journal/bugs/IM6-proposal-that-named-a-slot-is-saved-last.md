# IM6: a proposal that had named a slot was saved after a later one

State: fixed

Found by a model-run test of the clients. "restore" named a used slot and was refused, "shed" was saved, and the retry of "restore" followed it.

**Cause.** A proposal that had had no round was not marked as passed if either of the two named a slot. One that found the queue full had no place at all.

**Fix.** There is no exception, and each valid proposal takes a place, whatever its answer.

**Cost.** An agent that names a far slot, and then has a later proposal opened before it, loses the first.

**Tests.** `TestNamedSlotChangesNoOrder` and `TestProposalThatFoundTheQueueFullFollowsNoLaterOne`.
