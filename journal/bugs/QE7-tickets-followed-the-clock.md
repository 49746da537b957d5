# QE7: after a restart with a dead clock, an older receiver threw out the newer one

State: partly fixed

Known issue (Sending messages): On a host whose disk and clock have both gone back, an older receiver can displace a new one.

**Found by** a model-run test of clocks and disks, on real processes.

**How it showed.** One `qmesh listen` was paused, its host restarted in 1970, and a second attached. When the first woke, the second ended with "another receiver has attached".

**Cause.** A receiver's ticket was the wall clock's reading, and the last one was only in memory.

**Fix.** A ticket is the incarnation's number, which rises whatever the clock says, and a count within it. Plain calls use no ticket up.

**Test.** `TestOlderReceiverDoesNotEndTheNewerWhateverTheClocksOfTheirStarts`.

**Cost.** None.

**A limit.** A host whose disk and clock have both gone back learns its number from its first neighbour. A receiver that attaches before then can still lose to an older one, and is told.
