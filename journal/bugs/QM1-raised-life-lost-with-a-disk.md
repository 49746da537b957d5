# QM1: a queued message becomes a gap after fast clocks and a lost disk

State: fixed

**In version 5.** Neighbours name a host's earlier lives, and no clock has a say ([mail-lives.md](../mail-lives.md)). `TestLifeThatFastNeighboursRaisedMakesNoGapAfterALostDisk` passes. The rest of this page tells of version 4.

**Found by** a model's reading of `mailbox/order.go`, and then shown in a simulated mesh. It was not tried on real hosts.

**How it shows.** A host starts while most clocks around it are an hour ahead, and sends a message. It then loses its disk. Within that hour it queues another, and restarts before that has left.
The receiver gets a gap, and the sender `undeliverable`. No order is broken.

**Cause.** The host took its own clock for slow, and raised the life by which receivers order its messages. Only its disk kept that. The later message has a lower life, and is not of the running incarnation, so it looks like one from a backup.

**Why the receiver's host cannot deliver it.** A true backup, from before the first message, sends the same packets but for the value of that life. Only wall clocks could tell the two apart, and they have been wrong.
Delivering the backup's would be "open" after "close".

**Tried.** Raising no life while the host's own clock is plausible. The gap goes, but one slow clock then lets a backup's "open" follow "close": see `TestPlausibleSlowClockOnANewDiskLetsNoBackupOvertake`.
A wrong order is worse than a gap of which both ends are told, so it was not kept.

**Not built.** Having receivers tell a sender its highest life. A stolen one could then raise it to the limit, and end the order for all others.
Neighbours could keep it under the host's own signature. That would help only a host that hears them between the loss of its disk and its next message, and fast clocks could then raise a life beyond the reach of a new disk.

[RM1](RM1-copy-hides-a-later-life.md) ended the same gap where the sender's host does not restart. [RM2](RM2-raised-life-in-a-backup.md) has the wrong order that the same cause gave.

**Test.** `TestLifeThatFastNeighboursRaisedMakesNoGapAfterALostDisk` is an expected failure. It passes with the clocks left right.
