# K27: a standby's claim costs a round

State: open

Known issue (Voting): At 800 hosts, a standby's claim once made the acting host refuse a round.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
