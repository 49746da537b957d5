# FM11: a `Mail` stopped for good

State: fixed

**Found by** model-run tests of messages and of the clients, on real processes. NA6 was the first cause again, in the session that carries votes and proposals.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A name that is not UTF-8 stopped all later messages | The request could not be encoded, which looked like a broken connection | `Send` refuses such a name, and one that is too long | `TestNameThatIsNotTextIsRefusedAndStopsNoOtherMessage` |
| One bad motion broke a shared `Conn` (NA6) | The same, or a batch over the host's limit | A call is encoded and measured before it is queued, and batches are cut by size | `TestCallThatCannotBeSentIsRefusedAtOnce` |
| Twelve sends of 1 MiB at once ended some Mails | The agent's share was full for a moment, and the library took the refusal as final | The pipe's last frame says that it will pass, and the library connects again | `TestMailWaitsWhileItsAgentsOtherCallsHoldTheHostsRoom` |
| A restored host ended the Mail of a newer agent | It judged the credential by its old manifests | It answers `unavailable` until it has heard a neighbour | `TestHostThatHasHeardNoNeighbourEndsNoMailForAnUnknownCredential` |

**Cost.** A wrong credential at a host that has heard no neighbour since its start is not refused for good, and the library waits. Each call of a session is encoded twice.
