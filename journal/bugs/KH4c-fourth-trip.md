# KH4c: a round of 3f+1 voters takes a fourth trip

State: limit

Known issue (Voting): With 4, 7, 10 or any 3f+1 voters, or voters of uneven weight, a round takes four round trips, so on long paths its tally can be late. `qmesh plan` counts them.

This is the cost of the fix for [KH4's stranded tally](KH4-open-slot-stops-pruning.md). The project's own tests showed it: seven stories of close votes, with round trips of 0.2 to 0.44 s, now end after the deadline.
Their controls demand that the opener has its record in time, and that the tally is saved a quarter of a period later.

**Why three trips cannot do.** A is dead, B has restarted and shows a lock, C has restarted and shows none, and D says that it has committed.
Either A, B and D committed and A said `saved`. Or A, C and D certified a failure, which C's old disk has lost and D hides. B and C see the same.

| Tried | Result |
| --- | --- |
| The opener waits less for ballots, to leave room ([patch](../patches/close-earlier-for-the-keeping-step.patch)) | The three stories that were tried stayed late, and another lost its winner |
| Relays hold no replies once time is short | 2,159 ms in `votes-held-for-a-silent-agent`, against 2,154 ms if only the last step's are not held |
| The step may go on after the deadline | Kept. That round took 2,774 ms without it |
| The step in every electorate whose bare quorum may lack referees | Kept, since a saved tally is at stake. That scenario, with 32 agents on 24 voters, now saves 1 of its 49 owed rounds after 2,186 ms. `check-drawn` expects that, and has a control with equal weights |

**Tests.** `TestRoundOfFourVotersTakesThreeTrips` is an expected failure, and `TestRoundOfFiveVotersTakesThreeTrips` its control.

The seven stories are expected failures too. Each has a control whose name adds `ButForItsKeeping`:

- `TestBallotsBehindALateQuorumAreWaitedForWhileTwoStepsFit`
- `TestCloseVoteOnLongPathsClosesInTime`
- `TestDecidingVoteThatTheTreeLosesIsAskedForInTimeOnLongPaths`
- `TestBusyOpenerAsksInTimeForADecidingVoteThatTheTreeLoses`
- `TestVoterThatWasGoneLastTimeDoesNotCostARoundThatHasBecomeSlow`
- `TestAbstentionsDoNotPutOffATally`
- `TestCloseVoteThatFloodsCarryEndsWithTheirWave`

**Closers.** With four busy voters and trips of 0.4 s, a lost slot's closer is not heard within the test's two periods, and after a lost period seven of twelve closers begin in one.
So `TestCloserOfATightMeshLetsTheOpenRoundsEndFirst` and `TestSlotsOfALostPeriodAreClosedAFewAtATimeWhileRoundsGoOn` are expected failures. The names of their controls add `AmongFive`.

`TestPruningKeepsTheLockOfATallyThatOnlyRevokedHostsLearned` needs a tally that only its opener has learned, so it has five voters. Among four, its fault now leaves the record on three: `TestOpenerAmongFourVotersIsNeverAloneWithASavedTally`.
