# K13: a second lost disk counts as a liar

State: limit

Known issue (Voting): A second voter with a lost or old disk counts as a liar in the open rounds. Recover one host at a time.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** Of five voters D is silent, and A, B and C have restarted and show no tally. In one run the power failed, D is dead, and nothing was saved: the four must go on.
In the other A to D saved a tally that E missed, B and C were restored, and A hides it. B, C and E see the same. Were restarted voters not each other's referees, no mesh would come back from a blackout with one voter dead.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
