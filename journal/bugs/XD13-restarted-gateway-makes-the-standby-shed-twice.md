# XD13: restarted gateways made a standby shed twice

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Shed 30 MW while the standby is down. Restart three substations. Start the standby, and stop the leader.
- **How it showed.** It shows 12 MW off, books three outages at a measured 0 MW, and trips 18 MW more.
- **Cause.** After a start, a gateway read the load "before the trip" anew, and got 0.
- **Fix.** The gateway stores that load. The desk takes none that was read from an open breaker.
- **Tests.** `TestStandbyTakesNoLoadFromAGatewayThatHasRestartedSinceTheTrip`.
