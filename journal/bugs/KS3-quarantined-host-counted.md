# KS3: a rogue opener could count a quarantined host for 10 s

State: fixed

Found by reading the manual against itself. A proof takes up to 5 s to reach a voter, and the voter then allowed the opener another 5 s.

**First fixes.** A voter refused a tally that counted a host whose proof it held before the round opened, and later also one that it had held for 2 s ([XQ6](XQ6-culprit-is-counted-long-after-its-proof.md)). Within those 2 s a culprit's vote could still decide.

**Fix.** There is no grace. A voter refuses a tally that has no quorum, or another verdict or amount, without the hosts whose proofs it holds. It looks when the tally comes, and again as its endorsement leaves, since a sync lies between.
Commitments and closers' locks are never refused. [Spare ballots](../spare-ballots.md) has the options and their figures.

**Cost.** A conviction just after the signing fails an honest round if the tally cannot spare that host. Openers wait a moment for three spare ballots. So it takes a vote that hangs on that host, more than three convictions at once, or spare voters that are too far away.

**What stays.** A voter has no proof yet. In one run there is none, and it must endorse. In the other one is on its way. It sees the same, so the promise names the moment of the endorsement.

**Tests.** `TestVoterEndorsesOnlyATallyThatStandsWithoutItsCulprits`, `TestProofThatComesWhileTheDiskSyncsStopsTheEndorsement` and `TestLockIsFinishedThoughAVoterThatItNeedsIsConvicted`.
The simulator catches the planted bugs `LET_A_CULPRIT_MAKE_THE_QUORUM` and `LET_A_CULPRIT_DECIDE`.
