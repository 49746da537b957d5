# KN15: a falsified log on a resting spur shows after a minute, and colluders can thin out far answers

State: open

Known issue (late): A falsified log on an idle thin spur is proved only after about a minute. In a large mesh, colluders can slow a far host's search for a path.

Found by a model-run reading of the journal and the code, in [declared lines](../declared-lines.md) and the remainder of [JA2](JA2-answers-to-searches-shut-the-fence.md).

- **How it shows.** A resting spur is checked only as its heartbeat comes, which took up to 69 s. And a host's flooded answers to searches pass a fence at 512 bytes a second, while colluders can make it answer 8 KiB. That second half has never been run.
- **Where to look.** `audit/witness` with `pace.RestPeriod`, and the fence's gate for answers in `mesh/relay`.
- **Test.** No expected failure yet. `TestFalsifiedLogOfAHostOnARestingSpurComesOutWithinItsStatedTime` plays the first half, and allows the minute. The second has no test.
