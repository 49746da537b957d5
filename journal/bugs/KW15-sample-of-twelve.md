# KW15: a starting voter calls itself caught up on a sample

State: fixed

Found by a reading of the code.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md). Marks come with each page, so a host that is whole has them from a quorum.

No fix is possible where a quorum loses its disks at once while every other holder is silent: that is byte for byte the first start of a network with an absent voter.

**Test.** `TestVotersThatLostTheirDisksTogetherSaveNoIDAgain`, `TestNewDiskHasTheIDsAndIsWholeOnlyOnItsRefereesWord`, `TestNewDiskVotesPastADeadVoterButWaitsForItToBeWhole`.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md).
