# IM8: a gateway far from the voters never tripped, and nothing paged

State: fixed

Found by a model-run test of the clients, with a round trip of 2.2 s to the voters. Every health point was good.

- **Cause.** A reader's request had 2 s, and nothing listened after that, so the wait never grew. Nothing judged whether slots could be read.
- **Fix.** [Waits go by the declared lines](../waits-by-the-line.md), and a late answer counts. `Actuator.Blind` says when orders may be passing by. A gateway shows it as `blind`, which pages.
- **Tests.** `TestOneListingGivesEveryTallyOnAnyLine`, `TestActuatorSaysWhileOrdersMayBePassingBy`, `TestAGatewayThatCannotReadOrdersSaysSo`.
- **Cost.** The voters' word for a close may be older by what the lines need. That goes by the host of the file's `mesh.closer`. Our first form took the host's own word for its name, so that a compromised one could hide an order for as long as the manifest's farthest host needs. A lost quorum now pages at each gateway too.
