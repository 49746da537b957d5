# JF1: after a reset of its MQTT connection, a gateway tripped none of 100 relays

State: fixed

Found by a model-run test on real hosts, at a round trip of 400 ms.

- **Cause.** Each subscription awaited its answer, and commands awaited the last. The order expired first. The gateway was no proposer, so nobody asked again.
- **Fix.** Commands leave right after the login, and subscriptions go in waves. A gateway tells the proposers of a shed that it could not finish. See [large sites](../large-sites.md).
- **Tests.** `TestLargeDistantSiteTakesEveryCommandOfAnOrderJustAfterALogin`, `TestAllRelaysBehindADistantMosquittoTripAfterAResetOrRestartJustBeforeTheSag`, `TestShedThatNoProposerHasMissedIsOrderedAgainUntilItsSagEnds`.
