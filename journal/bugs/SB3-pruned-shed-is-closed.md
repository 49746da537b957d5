# SB3: an operator's shed in a pruned round was still closed in five ways

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** With a new state, by gateways' close on the shed's own question, or by a voting agent's restore. With a folder from before the shed, or after an absence, by that close or by the restore of the next sag.

**Cause.** The fix of [QB10](QB10-new-state-restores-an-operators-shed.md) covered only gateways' restores, and only a new state. And a proposed close asked only for the orders since its own opening.

**Fix.** That rule covers every close that an operator's shed would bar, and every span that was pruned unread.

**Test.** `TestRestoreLeavesABreakerThatWasOpenBeforeTheShed`, `TestNoCoilEarnsAPermit`, `TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes`.

**Cost.** After such a span, which an upgrade of a pruned network can leave too, a row that cannot be read back needs one close by an operator.

**Failed attempt.** To have a proposed close wait for all orders since an operator's last. That caused [SD1](SD1-proposed-close-is-never-sent.md) and [SD2](SD2-upgrade-after-pruning-bars-closes.md), and was undone.

**Rounds that were still unread.** A restore waited only for the rounds since the gateways' own shed, and a proposed close for those since its own. An operator's shed from earlier in an absence was missed
while that was being read, and for good behind a slot that stays overdue. On four real hosts, with the listing of those slots held up by a proxy, the breaker got its close.

Now a close that such a shed would bar first calls the actuator's `ReadPast`, for all slots since an operator last closed that output. Unlike the failed attempt, it waits only for slots that may still show more,
and reads on behind one that is overdue, stranded or pruned. In the same run the breaker now gets no close, and gets one if the absence holds no shed.

Its test is "the past is not read…" in `TestNoOldOrderPassesForANewOne`.

It costs one more listing before such a close, and after a long absence or an upgrade the time to read those rounds. The close is `held_back` meanwhile. Operators' closes, sheds and reserve feeders do not wait.
An overdue slot from before the close is passed over, since no host that answers holds a tally of it.
