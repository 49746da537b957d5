# K12: an id is saved twice after clocks and a disk go back

State: open

Known issue (Voting): An id can get a second tally if a quorum's clocks go back, a voter gets an old disk beside a liar, and the other holders are cut off.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.
