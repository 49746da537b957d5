# KN15: a falsified log on a resting spur shows after a minute, and colluders can thin out far answers

State: open

Known issue (late): A falsified log on an idle thin spur is proved only after about a minute. In a large mesh, colluders can slow a far host's search for a path.

Found by a model-run reading of the journal and the code, in [declared lines](../declared-lines.md) and the remainder of [JA2](JA2-answers-to-searches-shut-the-fence.md).

- **How it shows.** A resting spur is checked only as its heartbeat comes, which took up to 69 s. And a host's flooded answers to searches pass a fence at 512 bytes a second, while colluders can make it answer 8 KiB. That second half has never been run.
- **Where to look.** `audit/witness` with `pace.RestPeriod`, and the fence's gate for answers in `mesh/relay`.
- **Test.** `TestFalsifiedLogOfAHostOnARestingSpurComesOutWithinTenSeconds` is the expected failure of the first half, and `TestFalsifiedLogOfAHostOnARestingSpurComesOutWithinItsStatedTime` holds it to the minute. The second has none: it needs a large mesh and colluders, and no run has shown it yet.
