# K16: an opener leaves ballots out

State: open

Known issue (Dealing with an intruder): A compromised opener can leave ballots out, to lower an amount or make a round inconclusive.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
