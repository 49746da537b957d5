# K30: agents were silent for no known reason

State: open

Known issue (Voting): A round on amounts was twice inconclusive, with agents silent for no known reason.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
