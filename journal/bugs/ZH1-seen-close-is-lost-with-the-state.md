# ZH1: an order tripped a feeder that a crew had been seen to close, once its gateway had lost its state

State: fixed

Found by a model-run test of the fix of [ZN3](ZN3-order-trips-an-unseen-close.md), on real hosts.

- **Cause.** The desk dropped its own record at a close by any known hand, and left the rest to the gateway.
- **Fix.** It drops that only at a close by an order.
- **Test.** `TestOrderLeavesAFeederThatACrewHasClosedBeforeItsGatewayLostItsState` fails without it.
