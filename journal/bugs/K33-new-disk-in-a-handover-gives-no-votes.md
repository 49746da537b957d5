# K33: a new disk in a handover gives no votes

State: limit

Known issue (Recovering and upgrading): A voter that gets an empty or old disk while a handover waits gives the old term no more votes.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** B has an empty disk, and reaches only the old voters. In one run the new ones are not up yet, and the old term needs B.
In the other that term ended long ago, B signed its stop, and an intruder holds the rest. B sees the same, so it gives the term no vote.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
