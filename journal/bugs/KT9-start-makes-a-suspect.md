# KT9: hosts that started a second apart called a healthy relay suspect

State: fixed

Found by `TestPersonAtAShellVotesExportsAndVerifies`, which failed on two busy cores.

**How it showed.** Three hosts of a square start, and the fourth 1 or 2 s later. For 3 to 9 s, `qmesh status` on the host opposite the fourth exits with 1, and says "1 suspect". It showed for both gaps, and for neither 0 nor 0.5 s.

**Cause.** Packets for a host that has not started are lost at its neighbours. An outage excuses that for 2 minutes, but a host that starts within 3 s is never reported as down.

**Fix.** A host's own start counts as the end of an outage.

**Test.** `TestRelaysAreJudgedRightAfterAnOutageAndWhileAHostFlaps`.

**Cost.** A host listed no suspect in its first 2 minutes, until a start came to excuse [only the losses on its own paths](../suspects.md).
