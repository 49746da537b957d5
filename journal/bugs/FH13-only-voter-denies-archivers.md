# FH13: an only voter with a new disk calls empty what archivers hold

State: fixed

Found by a model-run test of rounds. The voter was its own quorum, and asked nobody.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md). An only voter never takes its own word, and waits for the standbys and the archivers.

**Test.** `TestOnlyVoterWithANewDiskAsksTheArchivers`.

**Cost.** An only voter with a second disk does not vote while a standby or an archiver is down. For its first, see [NH2](NH2-only-voter-waits-for-absent-hosts.md).
