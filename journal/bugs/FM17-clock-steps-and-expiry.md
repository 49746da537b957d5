# FM17: a step of one clock put off an expiry, ended a message early, or stranded one

State: fixed

**Found by** a model-run test of clocks, on real processes.

**Causes.** The library took a forward step of its wall clock for a suspension. It then dated batches in the host's future, or never offered them. The host stored a message's date once, so one from 1970 died at any later restart.

**Fix.** On Linux the library reads suspensions from the kernel, and no wall clock. The host stores deadlines on its running clock, and one row for each start says when that was. It writes that row again when the clocks move.

**Tests.** `TestStepOfTheWallClockNeitherStrandsAMessageNorDatesItAhead` and `TestMessageTakenUnderAWrongClockOutlivesARestartUnderTheRightOne`.

**Cost.** About 12 bytes in each stored batch, and a table. On other systems a forward step still expires the library's waiting messages, and says so.

**Not built.** Writing every batch again at each step. A lying neighbour could have ordered 64 MiB of writes at will.
