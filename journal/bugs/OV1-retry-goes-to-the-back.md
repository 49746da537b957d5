# OV1: the oldest of several decisions was saved last

State: open

Known issue (Voting): A proposal whose round is overdue is overtaken by the same agent's later ones.

Found by a model-run stress test of version 4. Twelve decisions waited on one host, which was cut off for 3 s.

**Cause.** The first round failed, and its retry joined the end of the queue.

**Fix.** A retry takes its id's place among the same agent's proposals. The next of those waits for it until 250 ms after the deadline, and for half of a slot at most.

**Limit.** A round that stays overdue for longer is overtaken, and so is one that overlaps the next. To wait for those would stop the queue behind a slot that cannot close.

**Tests.** `TestProposalsAreSavedInTheirOrderThoughRoundsFail` and `TestRetryOvertakesNoOtherAgent`.
`TestProposalsAreSavedInTheirOrderThoughARoundIsOverdue` is an expected failure, and the first of those its control.

**The two runs.** The slot closes a second later, and the next proposal should have waited. Or it [never closes](KH4-open-slot-stops-pruning.md), and the next must go on, since a quorum can save it. The opener sees the same until it must choose.
A program that needs the order proposes each decision once the last has its outcome.

**A fix, by [a second reading](../limits.md).** A host can refuse a retry once it has opened a later proposal of that agent, so that nothing waits and nothing is saved out of order. It is not built.
