# K10: a gateway's host could hide a newer order

State: limit

Known issue (Switching): An intruder on a gateway's host can withhold an order, and can forge one with a quorum of former voters' keys.

Found by a model-run review of version 5's manual, journal and tests.

- **How it showed.** One compromised host hid a shed, and its gateway obeyed an older restore that was still in force.
- **Cause.** A tally is signed, and that nothing newer exists was not.
- **Fix.** Before a close, a quorum [testifies](../../spec/history.md#testimony) to the gateway's own nonce and question. The gateway must have verified the outcome of each slot that they do not rule out.
  The challenge runs beside the host's listing, so it adds no round trip. A gateway's trips never ask for it. Beside a host of version 6 it sheds, and names the host's release as the reason for not closing.
- **Cost.** A close now sends each voter two requests in place of one, which worsens [K2](K2-large-order-does-not-settle.md). That has not been measured.

| Option | Why not |
| --- | --- |
| Pass on the voters' reports of the survey | They are signed over a request's id, and not its question. A host answers from its own store where it can, and asks nobody. They cover 512 slots each |
| Voters name only their newest tally, and the gateway walks back by each motion's `previous` | That is the opener's word, and the intruder may hold an opener |
| Voters name only their records | An opener can keep a record to itself. The locks show it |
| Voters name every open round | With slow agents some round is always open, and nothing would close |
| Demand a quorum of each slot's own term | After a change of voters, the old ones are switched off. The new ones speak for the earlier slots once they have copied them |

**What is left.** The host can withhold the answers too, and nothing closes. With a quorum of old keys it can hide a manifest and sign them itself.
It can hide an order that is saved after the nonce was drawn, for a round's deadline or 2 s. Orders older than the longest validity, and slots that the voters have deleted, rest on its word as before.
A Go program's order is not challenged in its first second, since it may be a trip.

**Tests.** `TestHostThatHidesANewerOrderLetsNoOlderOneStand`, `TestRealVotersExposeAHostThatHidesAnOrderThoughOneIsDead`, `TestOnlyAQuorumsAnswersToItsOwnQuestionConfirmAnOrder`, `TestGatewayShedsButDoesNotCloseOnItsHostsWordAlone`, and `history/testify_test.go`.
