# QA10: an only voter with a new disk ignored the pruned ids that its standby remembered

State: fixed

Found by a model-run test of handovers, on real hosts. It took `prune --keep` of under a day, and the id was saved again.

**Cause.** A pruned id needed the word of voters, or of two archivers.

**Fix.** An only voter takes any standby's or archiver's word.

**Test.** `TestOnlyVoterWithANewDiskTakesPrunedIDsFromItsStandby`.

**Cost.** A stolen helper can make such a voter refuse some ids for a day after it loses its disk.
