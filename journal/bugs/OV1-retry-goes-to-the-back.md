# OV1: the oldest of several decisions was saved last

State: fixed

Found by a model-run stress test of version 4. Twelve decisions waited on one host, which was cut off for 3 s. A retried "restore" could so follow the same agent's later "shed".

**Cause.** The first round failed, and its retry joined the end of the queue.

**First fix.** A retry takes its id's place among the same agent's proposals. The next of those waits for it until 250 ms after the deadline, and for half of a slot at most.
A round that stayed overdue for longer was still overtaken. To wait for it would stop the queue behind a slot that [never closes](KH4-open-slot-stops-pruning.md).

**Fix.** A proposal is refused once a later one of its agent has had a round, whatever the urgency of either. The exception is a first try that the agent itself put behind another, by `urgent` or by naming a slot.
The refusal ends the id's place, so the next try is a new proposal.

| Where the order is kept | Left |
| --- | --- |
| In the queue's memory | A retry after the host's restart passes |
| And in `Decide`, which reads the slots after its failed round | Programs in other languages. And a race: after a restart the later proposal waits, and opens between that reading and the retry |
| Worked out from the history alone | It does not say which of two came first, so an urgent "shed" would be refused for an earlier "restore" |
| **On the host's disk,** and in `Decide` after a lost connection | That race, if the host has lost its disk while both were under way. Nothing then knows which came first |

It costs a small row until the id is saved, and a sync only when a proposal passes another. Version 6 ignores the table.
`Decide` does not read the slots before every retry: it would refuse once, and the host a second time.

[A later design](../order-of-proposals.md) makes the refusal final, ends the exceptions, and copies the places to other hosts.

**Tests.** `TestProposalIsRefusedOnceALaterOneHasPassedItsOverdueRound` has the fault of the former expected failure, which wanted all eight saved. It wants one refused, and seven in order.
Its control, `TestProposalsAreSavedInTheirOrderThoughRoundsFail`, allows no refusal.
Also `TestRetryNeverFollowsALaterProposalThoughItsRefusalIsLost`, `TestRetryOvertakesNoOtherAgent` and `TestDecideLetsNoRetryFollowALaterMotionThatItsHostHasForgotten`.
