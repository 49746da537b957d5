# TM1: a crash took back writes that were minutes old, and a consumed message got a gap

State: limit

Known issue (Sending messages): A consumed message can later get a gap marked `may_repeat`, after a crash that takes back old writes.

**In version 5.** Such a gap has `may_repeat`. See `TestGapThatRestsOnAFailedDiskSaysThatItsMessagesMayHaveCome`. The rest of this page tells of version 4.

**Found by** the simulator, in seed 2200076252 of 76b96604.

**How it showed.** Four brief messages were consumed, and everyone forgot their sessions. The receiver's host crashed 131 s after the confirms, found the messages on its disk, and gave a gap for each.

**Cause.** The host told its agent to forget a session by its age alone, and took it for granted that the confirm was on its disk by then.

**A wrong guess.** At first this was put down to the simulated disk, which keeps a write open to a crash until somebody syncs. A sound real disk has it after 2 s.
But one that is full or failing does not, and a host goes on delivering then. So the simulated disk is unchanged.

**Fix.** The inbox syncs before it drops a session from a cursor, and keeps the session while that fails.

**Tests.** `TestCursorKeepsASessionUntilItsHostHasTheConfirmOnDisk`, and the seed. It was not shown on real processes.

**Cost.** A sync for each sweep that forgets something, about one a second at most. While its disk fails, a host forgets no session, so a full table refuses new ones for that long.

**What is left.** The same at the sender's host. Its disk takes no writes for over a minute past the expiry, the receiver forgets the session, and the sender's host crashes. It then announces gaps for messages that were consumed.
That takes a pair with over 256 sessions. Its expected failure became `TestGapThatRestsOnAFailedDiskSaysThatItsMessagesMayHaveCome`.
No fix was built. The receiver's host would have to keep each session until the sender's says that it has synced, and so for good if that host is dead. A backup of the same age gives the same gaps even then.

**Two runs.** A sender's host starts on a disk that has a message, long expired, of a session that the receiver's host and cursor do not know. In one run the message never left, and its gap is owed. In the other it was consumed, the session was forgotten, and the disk is a backup. All disks and packets are the same, so the gap comes, and `may_repeat` says that it is not known. Only a cursor with no bound could tell them apart.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
