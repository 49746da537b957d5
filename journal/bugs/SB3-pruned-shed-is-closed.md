# SB3: an operator's shed in a pruned round was still closed in three ways

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** With a new state, by gateways' close on the shed's own question, or by a voting agent's restore. With a folder from before the shed, by that close.

**Cause.** The fix of [QB10](QB10-new-state-restores-an-operators-shed.md) covered only gateways' restores. And a proposed close asked only for the orders since its own opening.

**Fix.** That rule covers every close that an operator's shed would bar. Such a close by gateways also needs all orders since an operator's last on its question.

**Test.** `TestNoCloseButAnOperatorsUndoesAShedThatMayBePruned`, `TestProposedCloseNeedsAllOrdersSinceAnOperatorsLast`.

**Cost.** Such a close is held back, and pages, while a slot since then is overdue, or was pruned unread. An operator's order on the question ends that, even one for another breaker.
