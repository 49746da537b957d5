# K25: a load near the capacity misses rounds

State: open

Known issue (Voting): A load that only just fits saves fewer rounds than there is room for.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
