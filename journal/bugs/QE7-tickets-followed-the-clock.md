# QE7: after a restart with a dead clock, an older receiver threw out the newer one

State: limit

Known issue (Sending messages): An older receiver can displace a new one, if their host's disk and clock have both gone back and it is restarted before it meets a neighbour.

**Found by** a model-run test of clocks and disks, on real processes.

**How it showed.** One `qmesh listen` was paused, its host restarted in 1970, and a second attached. When the first woke, the second ended with "another receiver has attached".

**Cause.** A receiver's ticket was the wall clock's reading, and the last one was only in memory.

**Fix.** A ticket is the incarnation's number, which rises whatever the clock says, and a count within it. Plain calls use no ticket up.

**Test.** `TestOlderReceiverDoesNotEndTheNewerWhateverTheClocksOfTheirStarts`.

**With the disk gone back too,** a host learns its number only from its first neighbour. So a receiver that began with the present process now beats any other ticket, and gets a higher one once the host has its number (`mailbox/ticket.go`). `TestOlderReceiverDoesNotEndTheNewerThoughDiskAndClockWentBack` shows it.

**Cost.** A row in `mail-tickets` and a sync, which nothing waits for, when such a receiver connects.

**A limit.** A new process finds a low ticket on its disk, and is shown that and a high one. Either the disk is a backup and the high one is newer, or the last start had lost its number and the low one is. The disk and the calls are the same, so the high one wins, and the other is told. `TestOlderReceiverDoesNotEndOneFromAStartThatMetNobody` is expected to fail.
