# ZN3: an order tripped a feeder that a crew had closed while its gateway forgot it

State: partly fixed

Known issue (wrong): A standing order can trip a feeder that a crew has closed, if its gateway lost its state or renamed it meanwhile, and the dispatcher's host restarted. Spare it, or set its lockout.

Found by [the drawn nights](../switching-nights.md), in seed 3301952.

- **How it showed.** A feeder was open. A crew closed it while its gateway was down, which came back with a new name for it, or with no state. The standing order tripped it.
- **Cause.** Only the gateway remembered who had moved a breaker, and this one could not say.
- **Fix.** The desk remembers what it has seen open during the order, with no release to come. If that then reads closed by an unknown hand, only a new order takes it.
- **Tests.** `TestOrderLeavesAFeederThatACrewHasClosedWhileItsGatewayLostItsState` and `TestOrderLeavesARenamedFeederThatACrewHasClosedWhileItsGatewayWasDown` fail without it.
- **Cost.** If a restore closed it, and its gateway lost its state before it could report that, the order passes it over too.
- **What is left.** A desk that has started since never saw it open. `TestOrderLeavesAFeederThatACrewHasClosedThoughItsGatewayForgetsAndItsDeskRestarts` is expected to fail. A restart of one second is enough.
- **Not tried.** We first called that a limit, which a model-run second reading refuses. The desk could store what it has seen. Or an order could pass over a feeder whose gateway has not watched it since the order began, as only a new order must be able to shed it.
