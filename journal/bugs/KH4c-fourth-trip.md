# KH4c: a round of 3f+1 voters takes a fourth trip

State: limit

Known issue (Voting): With 4, 7, 10 or any 3f+1 voting hosts, a round takes four round trips, so on long paths its tally can be late or inconclusive. `draft` and `plan` say where to add a voter.

This is the cost of the fix for [KH4's stranded tally](KH4-open-slot-stops-pruning.md). In version 6 nearly every electorate of uneven weight paid it too. [That is mended](../three-trips.md), and the wait for ballots [now counts the trip](../close-votes.md#one-rule).

**Why three trips cannot do.** A is dead, B has restarted and shows a lock, C has restarted and shows none, and D says that it has committed.
Either A, B and D committed and A said `saved`. Or A, C and D certified a failure, which C's old disk has lost and D hides. B and C see the same.
More commitments do not help, short of all. The f silent, f liars and one old disk are a quorum, so the survivors can rule out a failure only if every one of them shows a commitment.

| Tried | Result |
| --- | --- |
| The opener waits less for ballots, to leave room ([patch](../patches/close-earlier-for-the-keeping-step.patch)) | The three stories that were tried stayed late, and another lost its winner |
| Relays hold no replies once time is short | 2,159 ms in `votes-held-for-a-silent-agent`, against 2,154 ms if only the last step's are not held |
| The step may go on after the deadline | Kept. That round took 2,774 ms without it |
| The step in every electorate whose bare quorum may lack referees | Kept, since a saved tally is at stake. That scenario, with 32 agents on 24 voters, then saved 1 of its 49 owed rounds after 2,186 ms. Such an electorate needs the step no longer |

**Tests.** `TestRoundOfFourVotersTakesThreeTrips` is an expected failure, and `TestRoundOfFiveVotersTakesThreeTrips` its control.

Seven stories of close votes among 10 to 22 voters were expected failures too. `TestCloseVoteOnLongPathsClosesInTime` and `TestAbstentionsDoNotPutOffATally` pass again.
No opener could pass the other five, or only with no slack at all. Times are in ms, and the deadline is 2,000.

| Story | The ballots that it demands are in after | Three more trips | Its test now, with one voter more |
| --- | --: | --: | --- |
| Ballots behind a late quorum | 1,410 | 600 | `TestBallotsBehindALateQuorumAreWaitedForWhileTheLaterStepsFit` |
| The tree loses the deciding vote, and the same with a busy opener | 780, if the list left with the quorum's last ballot | 1,140 | `TestDecidingVoteThatTheTreeLosesIsAskedForWhileTheLaterStepsFit` |
| Paths become long beside a dead voter | 720, for a bare quorum | 1,320 | `TestVoterThatWasGoneLastTimeGetsNoTimeThatSlowStepsNeed` |
| Floods carry the round | 800, for a bare quorum | 1,190 | `TestCloseVoteThatFloodsCarryCountsTheirWaveAndEndsInTime` |

`TestWaitForBallotsLeavesTimeToKeepTheRecord` has the first two among 3f+1 voters, and demands that they end in time. `TestCloseVotesOfAFourthTripAreWonInTime` has all five with their old numbers and demands, as expected failures (RV3).

`TestPruningKeepsTheLockOfATallyThatOnlyRevokedHostsLearned` needs a tally that only its opener has learned, so it has five voters. Among four, its fault now leaves the record on three: `TestOpenerAmongFourVotersIsNeverAloneWithASavedTally`.
