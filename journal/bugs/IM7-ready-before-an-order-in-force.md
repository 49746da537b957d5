# IM7: `ready` came before an order in force

State: fixed

Found by a model-run test of the clients, on a slow path.

- **Cause.** `CaughtUp` came after 2 s, or after any first reading, whatever that had found.
- **Fix.** It waits for a reading that leaves no slot unknown, unless the host is silent or `Blind` gives an error. `qmesh orders` tells that trouble first. Gateways and desks must not stay idle, and keep their 2 s by `CaughtUpWithin`.
- **Test.** `TestCaughtUpComesAfterAnOrderInForceOrElseWithTrouble`.
- **Cost.** With no quorum, `ready` takes 15 s.
