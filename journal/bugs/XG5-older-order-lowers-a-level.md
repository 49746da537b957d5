# XG5: an older order by hand lowered a level after a newer shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Behind a dead line, 30 MW by hand and then 60 by the gateways waited. The level got 60, and then 30.
- **Cause.** No proposal overtook an order by hand, though that order had turned into a lowering.
- **Fix.** No close leaves while a newer order sheds more. The older one counts as done once the level is at least its own.
- **Cost.** None.
- **Tests.** `TestOlderOrderLowersNoLevelThatANewerOneHasRaised`. The case `older-order-lowers-a-level-after-a-newer-shed` passes.
