# RM1: a restored "open" followed "close", if a copy of "close" waited behind it

State: fixed

**Found by** the simulator, in seed 1900016600 of ed966628. It was not tried on real hosts.

**How it showed.** The receiver's host forgot that "close" was consumed, and its agent was away. A backup of the sender's host sent "open", and another disk then sent "close" again.
The agent came back with its cursor, and was given "open".

**Cause.** The host looked for overtaken messages only if a cursor's life was news. Confirming the waiting copy had noted that life a moment before. The word of the sender's host hid it in the same way.

**Fix.** It looks whenever it learns that the agent has passed a later life in a run that it did not hand over since its start, whoever says so.
A message that has come since that start from the incarnation that took it is never overtaken, since all that the agent had before is older.

**Tests.** `TestRestoredMessageFollowsNoLaterOneThoughACopyOfThatWaitsBehindIt` and `TestCursorOvertakesNothingThatARunningHostHasJustSent`.
`TestNoOrderOfDisksBreaksTheOrderOfMessages` has two hosts go back and forth between all of their disks.

**Cost.** Say that an agent confirms a message ahead of one from another session and an earlier start of their sender's host. If its own host crashes before that is on disk, the earlier one becomes a gap, and both ends are told.
The host has the same disk and cursor as in this bug.

**Not built.** Checking each run as it is handed over. That would make such a gap after every restart, and not only after one that loses the confirm (`TestConfirmingALaterLifeFirstMakesNoGap`).
