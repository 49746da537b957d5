# XH9: a follower gets `data_loss` for empty slots after a partition

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A standby was cut off while both openers proposed 28 times. After pruning, a follower got every outcome, and some 20 errors for empty slots.
- **Cause.** A mark lists the rounds that no motion names, and joins the oldest beyond 32. A follower took each slot between those for a round.
- **Fix.** Such a slot is only a suspect (`suspects.go`). It is cleared once no archiver holds an outcome there, and the next round that one holds passes over it. The ends of a joined run still count as rounds.
- **Cost.** One more read.
- **Tests.** `TestEmptySlotsAmongManyUnnamedRoundsAreNoGap`.

**With no archivers** nobody can clear a suspect, and the simulator showed 29 such errors on a voter. Now a host asks a quorum about the slots that the next mark would join, and closes those gaps in its followers' cursors beforehand.
A first try closed all gaps below them, and so surveyed a new authority from slot 1 on. `TestEmptySlotsAmongManyUnnamedRoundsAreNoGapWithoutArchivers` shows the fix.
