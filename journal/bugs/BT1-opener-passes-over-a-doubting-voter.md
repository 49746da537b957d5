# BT1: a close vote ended without a vote that was called counted

State: fixed

Found by a model-run test of the JSON API, which failed now and then.

- **How it showed.** Just after a start, a round with an undated id had no winner, though all four votes were `counted`. That was so in 4 of 160 runs on three busy cores.
- **Cause.** A voter that cannot yet judge an id refuses the motion, and takes it up once its referees answer. The opener took the refusal for final.
- **Fix.** It waits for that voter as for one that has not replied. All of 160 runs then passed.
- **Cost.** A close vote beside a lasting doubt takes as long as beside a silent voter.
- **Tests.** `TestCloseVoteWaitsForAVoterWhoseDoubtEndsWithinTheRound`.
