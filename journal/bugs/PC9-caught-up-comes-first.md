# PC9: `CaughtUp` was called before the orders found at a start

State: fixed

Found by a model-run test of the clients, on a host with no quorum. Version 3 did not have it.

**Cause.** An order that waits for word of newer ones rests between tries, and that passed for "none is left".

**Fix.** While the host answers, `CaughtUp` waits up to 6 s for a held order. An interrupted one may wait for a quorum until it expires, and must not hold up another authority's orders for that long.

**Test.** A case of `TestNoOldOrderPassesForANewOne`.

**Cost.** With no quorum, `CaughtUp` comes up to 4 s later.
