# K35: one relay silences the hosts behind it

State: limit

Known issue (Voting): A compromised host that is the only path to others silences them, and a rogue standby can fail a round.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** Nothing comes through the only relay. In one run it is dead, and in the other it drops all. No other path exists in either, so only another link mends it.
For the standby, a claim that it hid from the acting host looks just like one that a partition kept away: see [KL4](KL4-two-honest-openers.md).

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
