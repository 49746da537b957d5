# FM3: a queued message vanished with no gap

State: limit

Known issue (Sending messages): A queued message is lost with no gap if its agent is moved and the old host is not heard.

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestFormerHostThatIsCutOffLeavesAMarkAndThenAGap`. The rest of this page tells of version 4.

**Found by** model-run tests of messages and of the clients, on real processes.

**How it showed.** With the receiver's host down, `qmesh send --until queued` succeeded. The sender was then moved, or 256 later sessions followed. The receiver got neither the message nor a gap.

**Causes.** The receiver's host refused every run from a host that the sender had left, gaps too. And the outbox forgot a session by its age, whether or not its gaps had come.

**Fix.** A session is kept until the receiver has confirmed its end. A former host's runs carry a flag, and the receiver takes their numbers as missing, never their payloads: that host no longer speaks for the agent.
The agent can still send them again. The first run from the new host waits until the former ones have said all that they have, for 3 s at most (`mailbox/moved.go`). A retired sender's messages become gaps in the same way.

**Tests.** `TestMessageThatAMovedSenderLeftBehindIsAGapAheadOfItsNext`, `TestMessageThatARetiredSenderLeftBehindIsAGap` and `TestNoSessionIsForgottenBeforeItsGapHasCome`.

**Cost.** Two more kinds of record. The next message after one that was left behind waits up to 10 s. A receiver that never confirms fills its senders' tables of sessions, and they are then refused.
A former host can announce false gaps in sessions that the new host has not used, in up to half of the pair's room.

**What went wrong on the way.** An expired run from the new host ended the wait for the former ones at once. The simulator's new removals found that.
Once in 3,500 of them, a word that the receiver had no room crossed the manifest. The old host then waited for room, and the receiver's for a run with the flag.
A former host is now told of room whatever it last sent (`TestPairThatWaitedForRoomTellsItsGapsAfterItsSenderMoves`).

**Not built.** A gap at once, with no wait. It would always beat the agent's own repeat from its new host, which works today.

**What is left.** The gap comes late if the old host is out of reach, and never if that host leaves the mesh without being heard. One that runs is [asked first](NR1-message-lost-with-a-retired-host.md).

**Why no fix covers all of that.** Take an old host that is cut off and holds "open", and one that is cut off and holds nothing. Every other host has the same disk and inputs in both.
A gap ahead of "close" is false in the second. Delivering "close" with none makes the gap late in the first. Holding it back until the old host speaks would stop a sender for good once that host is dead, which is the usual reason for a move.
Its expected failure became `TestFormerHostThatIsCutOffLeavesAMarkAndThenAGap`.

**An attempt that failed.** Neighbours kept a note of what a linked host had queued; [KW8](KW8-queued-on-a-lost-disk.md) has the design and its results. With the old host dead and the sender moved, the gap then came, but behind "close".
And a repeat from the new host after 40 s, which arrives today, became a gap. It was taken out again.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
