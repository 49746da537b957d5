# ND2: under a slow clock, an interrupted order lapses early

State: fixed

Found by the race detector's run of `TestNoOldOrderPassesForANewOne`, which failed in about half of its runs. The fix of FG18 brought it in, and no release had it.

**Cause.** The actuator hands a program an expiry in its own clock's terms, and stored that as the order's. After a start it held that time against its host's clock too, so the clock's error counted twice.
The test passed only when the order was handed back before the host had given its time.

**Fix.** The state file keeps the order's true expiry. An interrupted order that is not superseded waits for its host's word in any case, so the host's clock is known when it is handed back.

**Test.** "a slow clock does not end an interrupted order early", in that test.

**Cost.** None.
