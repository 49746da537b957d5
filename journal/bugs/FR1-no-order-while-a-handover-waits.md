# FR1: no order was obeyed while a handover waited

State: fixed

Found by a model-run test of the gateway. A manifest added voters that were not running. The old term saved a dozen orders, and no gateway obeyed one or raised an alarm.

**Cause.** A verifier that holds the new manifest has no boundary for the old term yet, so it said "cannot judge". The host said `saved` all the same.

**Fix.** The actuator's ratchet moves from the manifest to the term. It stores the newest term that it has seen begin (`verify.Network.Remember`). Until it sees a later one,
or an override, it takes that term's record if a quorum committed with keys that the newest manifest still trusts, and holds a third of the newest electorate. The opener waits a little for such a quorum.
Any other record of the wait is `unconfirmed` in the API and has no expiry, and `status` says that the authority has stopped. `qmesh verify` has no memory, and stays strict.

**Why the promises hold.**
- Replaced or revoked keys count for nothing in that quorum, so they decide no later slot, and a host cannot take an actuator back to them.
- That third has an honest voter, so a thief of a former quorum's present keys gets no order through by himself, even if he holds the actuator's host. [KW11](KW11-forged-round-in-a-wait.md) has what is left.
- A host keeps a record without that third only if it took part in the term and has not stopped. `TestEndedTermGivesNoSecondOutcome` is unchanged.

**Tests.** `round/waiting_test.go`.

**Cost.** With over a third of the old keys replaced, or under a third of the new electorate kept, orders still wait for the handover, now with a page. A rotated voter could vouch for the record under its present key; that needs a new format, and was not built.
