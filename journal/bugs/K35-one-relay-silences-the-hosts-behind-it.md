# K35: one relay silences the hosts behind it

State: open

Known issue (Voting): A compromised host that is the only path to others silences them, and a rogue standby can fail a round.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
