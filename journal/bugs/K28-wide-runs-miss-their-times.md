# K28: the wide runs miss their times

State: open

Known issue (Voting): Under many faults at once, takeovers and deliveries take longer than promised, and a winnable round is now and then missed.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
