# WG6: a breaker with no contact stayed closed in a sag, and nothing paged

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** Only two gateways saw a sag, so no shed won. One had a breaker with `position = "coil"`, and did not page in 45 s.
- **Cause.** The alarm for a meter that asks in vain went by the contact alone.
- **Fix.** With no contact it stands unless the coil shows the trip, an operator holds the breaker open, or a shed that deep has been in force in this sag.
- **Test.** `TestGatewayPagesWhileItsMeterAsksInVainForABreakerWithNoContact`.
- **Without the fix,** by a model-run second reading. The test fails.
- **Cost.** A breaker that nothing shows pages so too if it is still open from an earlier sag.
