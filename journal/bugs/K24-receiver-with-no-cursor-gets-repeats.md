# K24: a receiver with no cursor gets repeats

State: open

Known issue (Sending messages): A receiver with no cursor gets messages again, marked `may_repeat`.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
