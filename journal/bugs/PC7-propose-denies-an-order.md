# PC7: `qmesh propose` and `Decide` denied an order that was then carried out

State: fixed

Found by a model-run test of the clients, on real hosts, while the handover after a rotation waited. The command advised a new id, which would have ordered a pulse twice.

**Cause.** The fix of [FR1](FR1-no-order-while-a-handover-waits.md) made such a tally `unconfirmed`, with no expiry. The library read that as a date ahead, and as final.

**Fix.** `Decide` reads it again until it is confirmed or has expired, and gives `ErrUncertain` if its context ends first.

**Test.** `TestDecideWaitsForAnUnconfirmedTallyUntilItExpires`.

**Cost.** Such a proposal takes as long as the wait.
