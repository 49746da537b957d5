# EG1: another authority's control room closed a crew's breaker

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** A gateway had only north's feeders, and voted in south too. South's orders by hand closed them, and set and ended holds.
- **Cause.** The fix of [CS9](CS9-gateways-file-lacks-an-authority.md) put south in `other_authorities`, which means both to vote and to obey.
- **Fix.** `qmesh gateways` lists such an authority under `votes_only`. The gateway reads its steps in order to vote, takes none of its orders, and waits for it in nothing else.
- **Cost.** A gateway of version 5 does not know that key, so it must move on before it gets such a file.
- **Test.** `TestAuthorityInWhichAGatewayOnlyVotesClosesNothingAndHoldsNothingUp`.
