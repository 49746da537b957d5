# EY1: a crew's opening counts as the trip that was waiting

State: fixed

Found by a model-run test of dispatch, in one run on real hosts.

- **Cause.** The desk took any opening after a step for that step's trip, unless the gateway had found the breaker open.
- **Fix.** A gateway stores, and reports as `untripped`, that no step's trip has left since the breaker last read closed. With no permit, such a breaker is no shed. Nor is one that only a standby sees open.
- **Why not a mark `sent` in the order.** A withdrawal replaces the order, and a stuck breaker's trip was sent too. A gateway of version 6, or one that has lost its disk, would also seem to deny its trips. As it is, it says nothing, and the old rule holds.
- **What is left.** That rule also holds for a crew's opening within 10 s of a trip that has left, and for one while the gateway is down after a crash with the trip due. The first is [K1](K1-opening-just-after-a-trip.md), and [KN6](KN6-crews-opening-counts-as-shed-after-a-crash.md) has since mended the second.
- **Tests.** `TestFeederThatACrewOpensWhileItsTripWaitsIsNoPartOfTheOrder`, `TestStandbyThatFirstTellsOfACrewsOpeningMakesItNoShed` and `TestGatewayGivesItsWordOnlyForABreakerThatNoStepHasOff`.
  The desk's stand-in for a gateway called the trip `due` after a crew's opening. It now says `done`, as a real one does.
