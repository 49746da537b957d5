# IL2: close votes were late by a few hundredths of a second

State: partly fixed

Known issue (Voting): On busy slow hosts, a close vote is now and then up to 0.1 s late.

Found by model-run tests of 800 slow hosts. An ordinary day missed 5 of 653 winnable rounds, each by under 0.1 s.

- **Cause.** The wait for deciding ballots aimed at the deadline, with a sixteenth of slack on steps that vary by more. A trickle of ballots also counted as the first wave, which nothing cut short.
- **Fix and cost.** See [close votes](../close-votes.md#real-slack).
- **Tests.** `TestCloseVoteIsInTimeThoughItsLaterStepsTakeHalfAsLongAgain` and `TestTrickleOfBallotsThatCannotDecideInTimeMakesNoRoundLate`.
- **What is left.** One of 1,176 was still late in [three such days](../full-size-runs.md#version-8). So was one of 1,173 in version 7, so those runs show no gain. We did not trace it. It is a case of [KL5](KL5-missed-rounds-at-full-size.md), and has that bug's expected failure.
