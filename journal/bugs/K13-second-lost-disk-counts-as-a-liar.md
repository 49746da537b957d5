# K13: a second lost disk counts as a liar

State: open

Known issue (Voting): A second voter with a lost or old disk counts as a liar in the open rounds. Recover one host at a time.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
