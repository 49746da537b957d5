# K12: an id is saved twice after clocks and a disk go back

State: open

Known issue (Voting): An id can get a second tally if a quorum's clocks go back, a voter gets an old disk beside a liar, and the other holders are cut off.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** B has restarted, and C is silent. In one run C is dead and the id is new, so A, B and D must save it. In the other A, B and C saved it under clocks that were ahead, B was restored after their correction, and A hides the tally.
B and D see the same bytes. [referees.md](../referees.md#what-a-second-reader-broke) has three cures that fail. It takes 3f+1 voters.

**Tests.** `TestClocksThatGoBackBeforeARestoreFreeNoDatedID` is an expected failure, and `TestClocksThatGoBackBeforeARestoreFreeNoDatedIDAmongFive` its control.

**A fix, by [a second reading](../limits.md).** A voter that restarts with no voucher can wait for its referees whatever the id's date; rounds then stop after a reboot beside f dead voters, as in RS1. It is not built.
