# KW8: a message that was only `queued` is lost with its disk, with no gap

State: limit

Known issue (Sending messages): A message that is only `queued` is lost with its host's disk, with no gap. Keep each until its final receipt, as the Go library does.

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossThatLeavesNoGapMarksTheNextMessage`. The rest of this page tells of version 4.

**Known from** [mail-limits.md](../mail-limits.md) and [mail-order.md](../mail-order.md).

**What is fixed.** A message that no host kept could follow later ones when its agent sent it again, though it had already left once. Nothing leaves before it is on disk now ([KW5](KW5-unwritten-message-given-up.md)).
So after a crash such a message was never `queued` or seen, and is a new one.

**Cost.** None beyond that of KW5: each message waits for one sync.

**Why the rest has no fix.** A host that is cut off takes a message, its agent ends, and the disk is lost. Every disk and process is then exactly as if nothing had been sent. A gap in the one history is a false gap in the other.
Only a second copy tells them apart, and the receipt for that is `acknowledged`. Withholding `queued` until then would refuse messages for a host that is down, which is promised to work.
For the same reason nothing keeps the place of such a message, if its agent sends later ones before it repeats it.

Its expected failure became `TestLossThatLeavesNoGapMarksTheNextMessage`. `TestMessageThatItsHostNeverWroteIsNotGivenUpEarly` shows the part that is fixed.

**An attempt for a host that is linked.** After each sync the host told its neighbours how far the session went. They kept that in memory, unsigned, and told the receiver's host every 10 s, as a [former host](TA2-receiver-moves-and-a-disk-is-lost.md) does.
We played it in the simulator, with the receiver's host down while "open" was queued, and took it out again.

| Then | Without notes | With them |
| --- | --- | --- |
| The disk is lost | nothing | a gap |
| The same, and "close" is sent | "close" | "close", and then the gap |
| The links fell silent just before "open" | nothing | nothing |
| The agent sends "open" again after 40 s, with an hour to live | "open" | a gap |
| Nothing was queued, and a neighbour lies about the agent's next session | "open" | a gap |

Four tests of slow and full paths failed too. A signature would stop the liar, and fewer notes might mend those four. The other rows stay:

- A host cannot tell that it is linked, but by an answer. So `queued` would have to wait for a neighbour's disk, and a host that is cut off could take nothing.
- A gap before the expiry takes a message from an agent that keeps the rules, as in the fourth row. A gap at the expiry comes up to 24 h behind later messages, unless those wait as long.

Signed and stored notes with a gap at the expiry would turn some silent losses into late gaps. That was not built.

The manual now says that `queued` rests on one disk. The library and `qmesh send` keep a message until its final receipt, and send it again before anything new.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
