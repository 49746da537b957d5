# K20: a cheat with full links is proved late

State: open

Known issue (Dealing with an intruder): A cheat that fills its own links took up to 17 s to prove.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
