# XH9: a follower gets `data_loss` for empty slots after a partition

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A standby was cut off while both openers proposed 28 times. After pruning, a follower got every outcome, and some 20 errors for empty slots.
- **Cause.** A mark lists the rounds that no motion names, and joins the oldest beyond 32. A follower took each slot between those for a round.
- **Fix.** Such a slot is only a suspect (`suspects.go`). It is cleared once no archiver holds an outcome there, and the next round that one holds passes over it. The ends of a joined run still count as rounds.
- **Cost.** One more read. With no archivers nobody can clear a suspect, so the error stays, and the archive has the answer.
- **Tests.** `TestEmptySlotsAmongManyUnnamedRoundsAreNoGap`.
