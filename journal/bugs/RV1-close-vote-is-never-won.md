# RV1: a close vote beside a silent agent could never be won

State: fixed

Found by a model-run review of the tests that version 7 had changed. On links of 140 to 220 ms, none of ten rounds was won, where version 6 won nine or ten.

**Cause.** A host holds its ballot for half the deadline. The opener signed before that, to leave the later steps their time, and learned nothing. So each retry ended the same way.

**Fix.** If the ballots that came too late would have made a winner, the next four close votes wait for all that is due, though they may then be late. Each such winner renews that.
Ballots that are streaming in also get the slack of the later steps, which mends RV2: there the deciding one came 40 ms after the quorum's.

**Tests.** `TestVotesHeldForASilentAgentAreWaitedForOnLongPaths` and `TestBallotsBehindALateAbstentionAreWaitedForWhileTheLaterStepsFit` have their old demands again.
`TestCloseVoteBesideASilentAgentIsWonFromItsFirstRetryOn` has ten rounds in a row. `TestCloseVotesAreInTimeAgainOnceTheWaitBringsNoWinner` bounds the cost.

**Cost.** The first such vote is still inconclusive. Up to four close votes after it may be late in vain.

**Not chosen.** A host could stop waiting for an agent that was silent last time. That would take the vote of one that is only slow.
