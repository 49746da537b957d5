# KW8: a message that was only `queued` is lost with its disk, with no gap

State: partly fixed

**Known from** [mail-limits.md](../mail-limits.md) and [mail-order.md](../mail-order.md).

**What is fixed.** A message that no host kept could follow later ones when its agent sent it again, though it had already left once. Nothing leaves before it is on disk now ([KW5](KW5-unwritten-message-given-up.md)).
So after a crash such a message was never `queued` or seen, and is a new one.

**Cost.** None beyond that of KW5: each message waits for one sync.

**Why the rest has no fix.** A host that is cut off takes a message, its agent ends, and the disk is lost. Every disk and process is then exactly as if nothing had been sent. A gap in the one history is a false gap in the other.
Only a second copy tells them apart, and the receipt for that is `acknowledged`. Withholding `queued` until then would refuse messages for a host that is down, which is promised to work.
For the same reason nothing keeps the place of such a message, if its agent sends later ones before it repeats it.

`TestQueuedMessageThatGoesWithItsDiskLeavesAGap` is the expected failure. `TestMessageThatItsHostNeverWroteIsNotGivenUpEarly` shows the part that is fixed.

Neighbours could keep a note of what a linked host has queued, and hand it back after the loss. That was not built. The agent may send those numbers again until they expire, so the gap could still come only after later messages.

The manual now says that `queued` rests on one disk. The library and `qmesh send` keep a message until its final receipt, and send it again before anything new.
