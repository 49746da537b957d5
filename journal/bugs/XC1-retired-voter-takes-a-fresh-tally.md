# XC1: a voter was retired with the only record of a fresh tally

State: fixed

Found by the simulator, once its operator retired hosts: one schedule in 3,000. One of three voters was retired just after a round, and all hosts then lost power. Version 4's `publish` asks the same questions.

**Cause.** The check counted the other voters' locks as copies, since a quorum can turn a lock into a record. With one of three gone there is no quorum. Hosts also vouched for records that were not on their disks yet.

**Fix.** A retirement that takes a term's quorum away is always asked about. A host then counts only if it has no slot of that term without an outcome. Each host syncs before it answers.

**Test.** `TestTallyOutlastsAPowerCutJustAfterOneOfThreeVotersIsCleared`.

**Cost.** One sync on each host that is asked. A slot that stays overdue holds such a retirement up.
