# FR3: hosts that missed a round of a waiting handover could not read it

State: partly fixed

Known issue (Changing the network): Hosts that missed a round cannot read it while a handover to mostly other hosts or keys waits, so gateways on hosts that do not vote shed nothing. Start the new voters.

Found by model-run tests of rounds and of the record. A host took a replaced term's record only if it had followed the round.

**Fix.** See [FR1](FR1-no-order-while-a-handover-waits.md). `TestEveryHostReadsATallyOfAWait` shows it.

**What is left.** If the old and the new electorate share less than a third of the new one, a host outside the old term reads such a round only after the handover.
It sees the same bytes as when a former quorum has been stolen and it has not heard of the handover. Taking them would give that slot two outcomes.

**Cost.** See FR1.

**Tried again.** See [waits-of-terms.md](../waits-of-terms.md).

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**For gateways.** A model-run test (CT2) showed that such a host's gateway makes no automatic shed either, and pages only `handover_waits`. The host could pass the tally on as unconfirmed, without storing it. That has not been tried.
