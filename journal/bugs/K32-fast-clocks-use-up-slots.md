# K32: fast clocks use up slots

State: open

Known issue (Voting): Slots that a quorum used under fast clocks take no round when their time comes.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
