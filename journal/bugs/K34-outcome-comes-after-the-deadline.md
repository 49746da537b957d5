# K34: an outcome comes after the deadline

State: limit

Known issue (Voting): At its deadline a round may read only `overdue`, and its tally can come later.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** A voter has the motion, and is then cut off. In one run the others save the round, and in the other they do not. It hears nothing in both, so at the deadline neither `saved` nor `failed` is safe to say.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
