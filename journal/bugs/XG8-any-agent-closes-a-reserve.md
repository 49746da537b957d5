# XG8: an id that began with auto/ let any agent close a reserve

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** No gateway proposed the question, and a substation's agent put it as `auto/tie-1`.
- **Cause.** The prefix alone made a motion a gateways' proposal.
- **Fix.** A gateway with a meter takes such an id for a reserve only if its own file has a `propose` table. Otherwise it votes against, and holds the order back.
- **Cost.** A reserve's gateway that has a meter needs the fleet's `propose` table, as the manual has always asked.
- **Tests.** `TestNoIDLetsASubstationCloseAReserveThatNoGatewayProposesFor`. The case `any-proposer-closes-a-reserve-with-an-auto-id` passes.
