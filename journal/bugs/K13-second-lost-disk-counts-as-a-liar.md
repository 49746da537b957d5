# K13: a second lost disk counts as a liar

State: open

Known issue (Voting): A second voter with a lost or old disk counts as a liar in the open rounds, and so does the first where liars hold a third of the hosts. Recover one host at a time.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** Of five voters D is silent, and A, B and C have restarted and show no tally. In one run the power failed, D is dead, and nothing was saved: the four must go on.
In the other A to D saved a tally that E missed, B and C were restored, and A hides it. B, C and E see the same. Were restarted voters not each other's referees, no mesh would come back from a blackout with one voter dead.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id. `TestHeavyVoterThatLostItsDiskNeverFailsASavedRound` is another: two of four hosts lie, with 2 of 7 agents, beside one lost disk. Version 6 passed it, and its test had been given one liar less (RV4).

**A fix, by [a second reading](../limits.md).** Voters that restarted with no voucher can say `catching up` of earlier slots until each silent voter is heard or revoked; only a tally that all its honest holders have lost stays. It is not built.
