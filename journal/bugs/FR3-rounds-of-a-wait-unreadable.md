# FR3: hosts that missed a round of a waiting handover could not read it

State: partly fixed

Known issue (Changing the network): Hosts that missed a round cannot read it while a handover to mostly other hosts or keys waits. Start the new voters.

Found by model-run tests of rounds and of the record. A host took a replaced term's record only if it had followed the round.

**Fix.** See [FR1](FR1-no-order-while-a-handover-waits.md). `TestEveryHostReadsATallyOfAWait` shows it.

**What is left.** If the old and the new electorate share less than a third of the new one, a host outside the old term reads such a round only after the handover.
It sees the same bytes as when a former quorum has been stolen and it has not heard of the handover. Taking them would give that slot two outcomes.

**Cost.** See FR1.

**Tried again.** See [waits-of-terms.md](../waits-of-terms.md).

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**For gateways.** A model-run test (CT2) showed that such a host's gateway made no automatic shed either.
The host now keeps the 16 newest such tallies in memory, and passes them on beside a held listing, as no outcome. Its gateway sheds as far as its own meter asks, as on a voter.
That alone took up to 4.7 s on the fake clock, since each read waited 6 s for the new voters. So during a wait a new read of the running slots begins each second.
`TestOrderOfAWaitingHandoverIsOfferedInTimeOnAHostThatMissedItsRound` fails without either. They cost up to eight more of the host's 64 lookups.

**It is told.** Such a host's actuator cannot verify or read the slots of the wait, which `Actuator.Blind` and `Trouble` report. The two runs above still look the same, so no further fix was tried.
