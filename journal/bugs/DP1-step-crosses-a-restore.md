# DP1: a step of a replaced order was saved after the restore

State: fixed

**Found** once, by the [model-run outside check](../outside-check-5.md), with two dispatchers' hosts. One's restore was confirmed. In the next slot the other's step of the old order was saved, and that host put the restore back 1.7 s later.

**Cause.** A voter holds a step whose proposer did not know the last one, but may not yet know a step of the slot just before. The desks then let the later order stand, while gateways and voters went by the last slot.
So such a step could trip a feeder after a restore, close those of a new order, or make the voters forget an approval. A trip also went after 0.4 s without word of a newer order, however late it was.

| Option | Verdict |
| --- | --- |
| A step counts only if `after` names the one that stands | Rejected on paper. Each verdict needs all earlier ones, and a confirmed restore could be void for a slower step before it |
| Voters remember their own votes | Rejected on paper. It fails with a restart or a liar between two majorities |
| Each step dates its order's first, and the latest order's last step stands | Chosen. Any two steps compare by themselves, and a new order outranks all before it |

A reader that lacks the new order cannot know that. So a gateway trips for a later step only with the voters' word on the slots since the order began. A first step still goes without, while its round has just ended.
An ask with no order standing is dated back, so that it ends no order that it crosses.

**Cost.** A slot that stays unknown holds up a rotation's trips for five minutes, or until a new order. It held up its closes already.

**Tests.** `TestStepOfAReplacedOrderSwitchesNothing` and the two after it, `TestRotationThatCrossesARestoreLeavesNothingOffAndRaisesNoAlarm` and `TestAskThatCrossesAnOrderDoesNotEndIt`.
`TestRotationOfTwoHostsWhoseStepsCrossObeysOnlyTheLaterOrder` and the desk's drawn stories draw crossings. The first makes no feeder exempt: its judge took an order that the table forbids for one that replaces the last.
On real hosts with a fake clock, no timing made two steps cross, since rounds there take no time.
