# IM5: the newest missed order was told again at each restart of the host

State: fixed

Found by a model-run test of the clients.

- **Cause.** An old slot left the known ones, so the host's newest round was queued anew.
- **Fix.** An order's record says that this run has told of it. That costs nothing.
- **Test.** `TestMissedOrderIsToldOnceInARun`.
