# FR4: a manifest that moved the proposer stopped all rounds while its handover waited

State: fixed

Found by model-run tests of rounds and of the record. A host had to be an opener both of the newest manifest and of the term in force.

**Fix.** Either will do (`round/office.go`). An incoming opener signs under its own term's manifest, and a verifier takes that for slots from that term's date on. An outgoing one goes on, with its proposers, until the handover.

**Wrong guess.** At first only the outgoing openers went on. But the manifest that moves a proposer usually retires the old agent, whose credential then ends at once, as it must.

**Tests.** `TestIncomingOpenerOpensWhileAHandoverWaits` and `TestOutgoingOpenerGoesOnWhileAHandoverWaits`.

**Cost.** A host that a manifest takes off the openers can open rounds until the handover. Revoking it ends that at once.
