# SB3: an operator's shed in a pruned round was still closed in five ways

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** With a new state, by gateways' close on the shed's own question, or by a voting agent's restore. With a folder from before the shed, or after an absence, by that close or by the restore of the next sag.

**Cause.** The fix of [QB10](QB10-new-state-restores-an-operators-shed.md) covered only gateways' restores, and only a new state. And a proposed close asked only for the orders since its own opening.

**Fix.** That rule covers every close that an operator's shed would bar, and every span that was pruned unread.

**Test.** `TestNoCloseButAnOperatorsUndoesAShedThatMayBePruned`, `TestProposalRestoresNoShedOfAnAbsenceThatIsPruned`.

**Cost.** After such a span, which an upgrade of a pruned network can leave too, a row that cannot be read back needs one close by an operator.

**Failed attempt.** To have a proposed close wait for all orders since an operator's last. That caused [SD1](SD1-proposed-close-is-never-sent.md) and [SD2](SD2-upgrade-after-pruning-bars-closes.md), and was undone.

**By reading, not tried.** A restore waits only for the rounds since the gateways' own shed, and a proposed close for those since its own. An operator's shed from earlier in the absence could be missed while that is still being read, or lies behind a slot that stays overdue.
