# ZR1: a voter that could not judge an id stayed out of its round, though it soon could

State: partly fixed

Known issue (Voting): A proposal on a host that has just started can wait for 10 s.

Found by a test of four new, real hosts on a busy machine. All had said that they were ready, and one never showed its agent the first motion.

**Cause.** A voter whose referees have been silent for 2 s refuses an undated id, so that the proposer learns why. It did not look again when they answered.
The real run left no trace of that refusal. The simulator gives the same failure from it.

**Fix.** The voter takes the motion up once it can judge the id, while the round lasts.

**Tests.** `TestVoterThatCouldNotJudgeAnIDVotesOnceItsRefereesAnswerWithinTheRound`.

**Cost.** Such a voter looks every 10 ms until the round ends.

**The proposer's side.** The same late referees made a host that had just turned ready refuse a proposal as `unavailable`, in one run of CI. For its first 10 s a host now lets such a proposal wait.
`TestProposalAtANewHostWaitsForRefereesThatAreStillStarting` fails without that. Why the first questions get lost is not traced.
In 60 simulated starts in random order, all four hosts could judge an id within 1 s of the last one's start.

`TestProposalAtANewHostIsSoonToldOfSilentReferees` is the expected failure.
