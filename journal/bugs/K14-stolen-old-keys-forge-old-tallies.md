# K14: stolen old keys forge old tallies

State: open

Known issue (Dealing with an intruder): Whoever steals a quorum's old keys can forge tallies for the time of those keys. Keep your own archive.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
