# K31: catching up is slow on busy hosts

State: open

Known issue (Recovering and upgrading): On busy hosts, catching up after a new disk or a blackout takes over a minute.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
