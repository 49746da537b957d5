# EY1: a crew's opening counts as the trip that was waiting

State: open

Known issue (Dispatching): If a crew opens a breaker while its trip waits, the order counts it as shed, and `outages` lists it. The restore leaves it open, and pages.

Found by a model-run test of dispatch, in one run on real hosts.

**Cause.** The desk takes any opening after a step for that step's trip, unless the gateway had found the breaker open.

**Not tried.** The report says that the trip has not left. But a standby may have sent it, so the desk would have to hear each of the breaker's gateways first.

**Tests.** `TestFeederThatACrewOpensWhileItsTripWaitsIsNoPartOfTheOrder` is an expected failure, and `TestFeederThatACrewOpensBeforeAnOrderIsNoPartOfIt` its control.
