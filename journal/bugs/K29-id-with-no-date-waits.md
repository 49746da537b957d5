# K29: an id with no date waits

State: open

Known issue (Voting): An id with no date can wait for a day beside a dead voter, or after lost history. Use dated ids.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
