# K34: an outcome comes after the deadline

State: open

Known issue (Voting): At its deadline a round may read only `overdue`, and its tally can come later.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
