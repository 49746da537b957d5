# CS9: a gateway's file left out an authority in which it only votes

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **Steps.** Five gateways vote in north and south. Only two have feeders of south.
- **How it showed.** Every screen was green. An order in south then failed, since only two voters agreed.
- **Cause.** `qmesh gateways` took a gateway's authorities from its own feeders. A gateway abstains in any other.
- **Fix.** The file also names each authority with feeders in which the gateway votes. That of its own feeders still comes first.
- **Cost.** At first such a gateway obeyed that authority too, which was [EG1](EG1-anothers-control-room-closes.md).
- **Tests.** `TestGatewaysFileNamesEachAuthorityWithFeedersInWhichItVotes`.
