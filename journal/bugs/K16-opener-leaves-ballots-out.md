# K16: an opener leaves ballots out

State: open

Known issue (Dealing with an intruder): A compromised opener can leave ballots out, to lower an amount or make a round inconclusive.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** A tally lacks D's ballot. In one run D is dead, and the others must endorse it. In the other the opener has dropped that ballot.
D's complaint would not tell them apart, since a lying D could withhold each ballot and then complain, and so fail every round. A missing ballot never makes a winner, and a voter's status names an opener that keeps doing this.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**A fix, by [a second reading](../limits.md).** The runs look alike only because ballots go to the opener alone: voters can pass them to each other, and want in the tally all that a quorum lists, at the price of another trip; the opener can still fail the round. It is not built.
