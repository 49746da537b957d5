# FR1: no order was obeyed while a handover waited

State: fixed

Found by a model-run test of the gateway. A manifest added voters that were not running. The old term saved a dozen orders, and no gateway obeyed one or raised an alarm.

**Cause.** A verifier that holds the new manifest has no boundary for the old term yet, so it said "cannot judge". The host said `saved` all the same.

**Fix.** The actuator's ratchet moves from the manifest to the term. It stores the newest term that it has seen begin (`verify.Network.Remember`). Until it sees a later one,
or an override, it takes that term's record if a quorum committed with keys that the newest manifest still trusts. The opener waits a little for such a quorum.
Any other record of the wait is `unconfirmed` in the API and has no expiry, and `status` says that the authority has stopped. `qmesh verify` has no memory, and stays strict.

**Why the promises hold.**
- Replaced or revoked keys count for nothing in that quorum, so they decide no later slot, and a host cannot take an actuator back to them.
- An honest host asks for more before it keeps such a record: it took part in the term and has not stopped, or a third of the *newest* electorate committed to it. So a thief of a
  former quorum's present keys gets nothing from a host that is merely behind, or has an empty disk. `TestEndedTermGivesNoSecondOutcome` is unchanged.
- A compromised host can hide the boundaries from its actuator, as it could always hide the manifest. What changes is when it must begin: before the handover ends, where it was before the manifest came.
  Until the handover ends the old term is in office, and the actuator reports the wait.

**Tests.** `round/waiting_test.go`.

**Cost.** That longer window. With over a third of the old keys replaced, orders still wait for the handover, now with a page. A rotated voter could vouch for the record under its present key; that needs a new format, and was not built.
