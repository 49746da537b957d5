# ID1: a close by name that never left let a restore undo an order

State: fixed

Found by a model-run test of the dispatchers' commands, on real hosts.

- **How it showed.** `qmesh close` exited with 1. After the next sag the gateways' restore closed the feeder under the standing order.
- **Cause.** Any close by hand ended a step's hold, or an operator's, once it was ordered.
- **Fix.** [Rule 1](../five-rules.md#1-the-mesh-undoes-only-its-own-move). It ends one only if it has left, or is seen to be done.
- **Test.** `TestCloseByNameThatNeverLeftFreesNothing`
