# K33: a new disk in a handover gives no votes

State: open

Known issue (Recovering and upgrading): A voter that gets an empty or old disk while a handover waits gives the old term no more votes.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
