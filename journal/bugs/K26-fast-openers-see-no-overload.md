# K26: fast openers see no overload

State: open

Known issue (Voting): Openers that are much faster than the relays do not slow down for them.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
