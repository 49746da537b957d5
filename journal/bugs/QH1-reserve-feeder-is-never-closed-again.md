# QH1: after an operator had opened a reserve feeder, gateways never closed it again

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** Their proposal in each later sag was held back. Version 3 obeyed it.

**Cause.** The fix of [NA10](NA10-any-proposer-is-an-operator.md) took any opening by hand for a shed.

**Fix.** An order that takes back what a gateway's proposal on that question had closed holds no later proposal back.

**Test.** `TestGatewaysCloseAReserveFeederAgainThatAnOperatorHasOpened`.

**Cost.** An opening that follows no such proposal still holds them back, and pages, until an operator closes.
