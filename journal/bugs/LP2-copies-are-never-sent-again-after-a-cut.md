# LP2: a copy that missed its keepers was never sent again

State: fixed

Found by a model-run test of the fixes, on real hosts. "restore" failed during a cut of 70 s, or a short one with a restart. Later "shed" was saved, the host lost its disk, and the retry was saved last.

**Cause.** A copy was sent seven times within 32 s, and not at all after a start.

**Fix.** A host offers its copies until each keeper has confirmed them, and again when either restarts. One timer for each authority replaces those of the copies.

**Cost.** A dead keeper is sent one small packet each 4 s while a copy is owed. After a restart, copies that a keeper has already are sent again, 32 each half second.

**Test.** `TestCopiesReachTheKeepersAfterALongCutOrARestart`.
