# K32: fast clocks use up slots

State: limit

Known issue (Voting): Slots that a quorum used under fast clocks take no round when their time comes.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** A quorum's clocks say 16:00. In one run it is 16:00, and the round must be saved. In the other it is noon. The voters see the same, so they save it, and a second round at the true 16:00 would give the slot two outcomes.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
