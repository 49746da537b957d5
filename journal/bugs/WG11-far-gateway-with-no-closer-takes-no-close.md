# WG11: a distant gateway whose file named no closer took no close by name

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** Behind a declared line with a round trip of 2.2 s, the voters' word was never fresh enough.
- **Cause.** The time for that word goes by the agent's place in the manifest, and the gateway gave only `mesh.closer` as its name.
- **Fix.** With no closer it gives the name that it has stored, which is also the one that a close by name must bear.
- **Tests.** `TestGatewayWithNoCloserTellsItsActuatorsItsOwnName`, `TestSlowWordOfTheVotersCountsOnlyForAnAgentThatTheManifestPutsFarAway`.
- **Without the fix,** by a model-run second reading. The first test fails if the gateway gives only the closer, and the second if the actuator ignores the name. **No test** fails if only a name that was stored before this start is left out.
- **Cost.** That name is the host's word at the gateway's first start.
