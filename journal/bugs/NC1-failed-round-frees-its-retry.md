# NC1: a failed round freed the id of its own retry

State: fixed

Found by a model-run test of the core. The index of ids holds one slot for each. A retry was not indexed while the first round was overdue, and the first's failure deleted the row. A standby then opened the id again.

**Fix.** A round that ends passes its id to any that is still open with it. A motion that a voter follows in place of a rival is indexed too. [FH10](FH10-one-id-in-two-slots.md) stops the second tally in any case.

**Test.** `TestFailedRoundLeavesItsIDWithItsRetry`.

**Cost.** None that is known.
