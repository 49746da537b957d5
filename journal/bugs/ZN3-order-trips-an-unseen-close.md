# ZN3: an order tripped a feeder that a crew had closed while its gateway forgot it

State: partly fixed

Known issue (wrong): A standing order can trip a feeder that a crew has closed, if its gateway lost its state or renamed it meanwhile, and the dispatcher's host lost its disk. Spare it, or set its lockout.

Found by [the drawn nights](../switching-nights.md), in seed 3301952.

- **How it showed.** A feeder was open. A crew closed it while its gateway was down, which came back with a new name for it, or with no state. The standing order tripped it.
- **Cause.** Only the gateway remembered who had moved a breaker, and this one could not say.
- **Fix.** The desk remembers what it has seen open during the order. If that then reads closed by an unknown hand, only a new order takes it.
- **Tests.** `TestOrderLeavesAFeederThatACrewHasClosedWhileItsGatewayLostItsState` and `TestOrderLeavesARenamedFeederThatACrewHasClosedWhileItsGatewayWasDown` fail without it.
- **What failed.** The first fix left out feeders that a step had released. In seed 4402490 such a close met a fault, and a crew closed it later. `TestOrderLeavesAFeederThatACrewHasClosedAfterItsOwnCloseMetAFault` shows that.
- **Cost.** If the mesh closed it, and its gateway lost its state before it could report that, the order passes it over too.
- **What is left.** A desk on a new disk never saw it open. `TestOrderLeavesAFeederThatACrewHasClosedThoughItsGatewayAndItsDeskForget` is expected to fail. A model-run second reading showed that a mere restart was enough, so the desk now stores what it has seen.
- **Not chosen.** To pass over each feeder whose gateway has not watched it since the order began. Version 7 stores no mover, so an upgrade would stop every rotation.
