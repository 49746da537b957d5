# K15: stolen archivers have history deleted

State: open

Known issue (Dealing with an intruder): Whoever steals all archivers can have the other hosts delete every round that is a day old.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
