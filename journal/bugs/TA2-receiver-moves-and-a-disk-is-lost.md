# TA2: after its receiver had moved, one lost disk took an `acknowledged` message with no gap

State: partly fixed

Known issue (Sending messages): If a receiver has moved and its sender's disk is lost, an acknowledged message becomes a gap, which comes late or never if the old host is silent.

**The fix.** The new host asks the former ones before it hands over a pair's first message, and the gap goes ahead of those that wait. See [mail-counterfoils](../mail-counterfoils.md), with its cost.
`TestGapBehindAMovedReceiverComesAheadOfLaterMessages` shows it, and `TestCounterfoilLetsAFormerHostEndOnlyWhatItCovers` guards the other side.

**What remains.** If the old host is silent for 3 s, the gap can still come behind a later message. That message has `after_start`. The payload on the old host's disk is not delivered, since nothing shows it to be authentic.

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossBehindAMovedReceiverMarksTheNextMessage`. The rest of this page tells of version 4.

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" was acknowledged, and its receiver was moved to a host that was down. The sender's host lost its disk. The receiver got a later "close" alone, though its old host had never failed.

**Cause.** The old host dropped its copy at the move, since the sender's had one, and told the new host nothing.

**Fix.** Every 10 s the old host tells the new one which numbers the receiver has yet to confirm (`mailbox/dropped.go`). That asks the sender's host.
If it does not know the session, and still does not 10 s later, they become a gap. On real processes the receiver now gets "close" and the gap.

**Test.** `TestMessageThatAMovedReceiverLeftBehindComesOrIsAGap`.

**Cost.** Two more kinds of record. An agent that repeats such a message over 10 s late finds it a gap.
A former host can announce false gaps in sessions that the sender's host does not know, in up to half of the pair's room.

**What is left.** The gap can come behind later messages. Its expected failure became `TestLossBehindAMovedReceiverMarksTheNextMessage`.
If the old host is out of reach, no rule can help that, for the reason in [FM3](FM3-queued-message-vanishes.md). Holding later messages back for one that is in reach was not tried.

By reading, no gap comes in these cases:

- The old host is retired, or stays out of reach until it stops telling. That is 24 h after the expiry, or a minute for the Go library and `qmesh send`.
- The sender is retired too, or the receiver has moved four more times.
- The sender's host is back on a backup that has only the start of a session that its agent numbers, with a message of it confirmed. To believe a former host there would let a stolen one end a session that is in use. This one has been shown: [TA9](TA9-receiver-moves-and-a-backup-is-restored.md).

**Left to try.** The sender's host could vouch for each run's payloads and deadline, so that the old host can hand the run back to it. Eight bytes in each run already broke two limits on cost, and the rest was not built.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
