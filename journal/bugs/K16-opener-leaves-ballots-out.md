# K16: an opener leaves ballots out

State: limit

Known issue (Dealing with an intruder): A compromised opener can leave ballots out, to lower an amount or make a round inconclusive.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** A tally lacks D's ballot. In one run D is dead, and the others must endorse it. In the other the opener has dropped that ballot.
D's complaint would not tell them apart, since a lying D could withhold each ballot and then complain, and so fail every round. A missing ballot never makes a winner, and a voter's status names an opener that keeps doing this.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
