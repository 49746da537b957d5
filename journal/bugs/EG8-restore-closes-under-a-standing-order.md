# EG8: gateways' restore closed feeders that an order held off

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** Contacts lagged by 3.5 s, so an order's trips were withdrawn, and then showed. A sag came and went, and its restore closed them.
- **Cause.** The gateway took the withdrawal for the order's letting go.
- **Fix.** A breaker whose permit a step has earned stays open for the order until a step has released it.
- **Cost.** The restore pages there, since the dispatcher's host may not know of that opening.
- **Test.** `TestGatewaysRestoreLeavesOpenWhatAWithdrawnTripHasOpened`.
