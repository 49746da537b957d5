# EG10: an order shed twice its amount when an opening crossed its withdrawal

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** A contact lagged by 4.6 s, and hosts paused. An order of 6 MW had 12 off for 7 s.
- **Cause.** The feeder was reported open just before its trip was withdrawn. It then counted for nothing until its gateway had answered that step.
- **Fix.** It goes on counting, since a withdrawal closes nothing.
- **Test.** `TestFeederWhoseOpeningCrossesItsWithdrawalIsNotMadeUpFor`.
