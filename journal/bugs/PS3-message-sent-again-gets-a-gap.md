# PS3: a message that is sent again after a lost disk gets a gap, though it could be delivered

State: partly fixed

Known issue (Sending messages): A message that was queued on a new disk or an image can become a gap if its host restarts before it has heard a neighbour that remembers its last start. Both ends are told.

**The fix, for a new disk or one that is known to be put back.** Such a host calls no message `queued` until every neighbour has named its lives, since any may be the only one that knows the last. A plain `Send` is answered as soon as the message is `acknowledged`.
The first sync of a life's messages is now a vouched one. So within one run of the machine, no copy that lacks a life passes for the latest.
`TestNoMessageIsQueuedUntilEveryNeighbourHasNamedTheLivesThatADiskLacks` failed in both forms before.

**Its cost** is small, since such a host already serves no agent until every neighbour has answered. If the operator ends that wait beside a dead neighbour, a plain send with a session, to a host that is away, fails until the neighbour returns or is revoked. The message is kept all the same. Status does not name that neighbour.

**What is left** has three forms, and `TestKnownIssuesShowOnlyWithTheirFaults` has each. In the first two a fix is left to try.

- The host and every neighbour that knew its last life all get new disks (WX4, found by a second reader on real hosts). An empty answer from a neighbour that has forgotten counts as one. The host could wait for word from the receiver's host instead, but a neighbour cannot tell yet whether it has forgotten.
  It takes two lost disks at the least, a receiver's host that is away, and a restart. The message was only `queued`, and both ends are told. Two fixes were weighed, and neither was built.
  If a neighbour on a new disk gave no answer, nobody could ever give one. After that pair of losses no message for an absent host would be `queued` again.
  Or the receiver's host could name its cursor's life to a sender's host whose voucher shows that no other disk has run in between. That is a new record and a new rule of order, and covers no reboot.
- A send with no session is called `queued` without that wait, since its repeat would be another message ([WX3](WX3-failed-send-is-delivered-twice.md)). It takes a new disk beside a dead neighbour, an operator who ends the wait, and a restart. The host could refuse such a send before taking it, at the cost of all of them while the neighbour is dead.

The third takes three faults: an image that is put back over a reboot, so that the host cannot notice it; the absence of all neighbours that knew its last life; and another restart before one of those is back.
The two runs at the end of this page show that the gap cannot then be avoided. Nor can the receipt be withheld, since that start looks like every reboot. A reboot beside one dead neighbour would refuse all messages for that neighbour, which are promised to wait for it.

**The first fix, for a new disk.** Such a host already refused its agents until a neighbour had answered ([BC4](BC4-booted-host-refuses-the-operator.md)), but the list of its lives could come later, or be lost.
It now asks for that list each second, and calls no message for another host `queued` until it has stored one. A plain `Send` fails with `unavailable` after 3 s, so its agent repeats it.
`GetReceipts` is the exception. Our first form made it wait too, which held back the session's final receipts, and failed `TestPlainCallsLoseAndRepeatNothingWhenTablesOverflow`.
`TestNewDiskCallsNoMessageQueuedUntilANeighbourHasNamedItsEarlierLives` failed before. A backup that the host does not notice is left, for the two runs below.
So is a first neighbour that was down throughout the last life, as a model-run test on real hosts showed. The fix above ends that form.

**In version 5.** A repeat counts as new until its gap is handed over, so the story below ends in a delivery ([mail-lives.md](../mail-lives.md)). `TestMessageFromALifeThatMetNobodyComesIfItIsSentAgain` shows that.
A repeat goes ahead of a later message that waits, if that one's life is known to follow its first: `TestRepeatBehindALaterMessageThatStillWaitsComes`.
The gap stays only where nothing shows which of the two was sent first. That takes two lives on unrelated disks that no neighbour has joined, and an agent that repeats one message and not the other.
Either order may then be the wrong one. [mail-lives.md](../mail-lives.md#gaps-for-a-faithful-sender) has the gaps that a faithful sender got. The rest of this page tells of version 4.

Found by the simulator, in 5 of about 62,000 schedules, once a lost disk no longer excused every gap ([KT3](KT3-excuses-of-the-simulator.md)). It was not tried on real hosts.

**How it showed.** The sender's host lost its disk. Its agent sent later messages, and then a numbered one again, with 12 hours to live. The receiver got a gap, and the sender `undeliverable`. Order held, and both ends were told.

**Cause,** traced in seed 1700044122. The host queued message 7 and was backed up. On another disk it sent message 8 again, and then 9. The backup was restored and sent 7, which the receiver's host made a gap, as the manual says.
The host lost that disk too, and the agent sent 7 again. The receiver was not reading, so it got the gap only afterwards. Had it read at once, the check would have accepted the same gap. Seed 1800353556 has the same sends and restores. Seed 2000000002 of ed966628 does too. The other schedules were not traced.
Seeds 2200038655, 2200064248 and 2200076960 of 76b96604 end the same way: the sender's host loses or changes its disk five times or more, and the message is sent again behind later ones. We read their traces only that far.
Seeds 2400008143, 2400014888, 2400029010 and 2400029758 fail the same check, on 76b96604 too, and were not traced.

**Why no fix is possible.** There are two places for the message. Behind 9 it is "open" after "close", which the manual rules out for a message from a backup, and the host has the evidence.
Ahead of 8 it is right only if the receiver has had no later message. But 8 came marked as sent again. Take a second history, in which an agent with no cursor has read 8, and its host is back on a disk from before that.
The host has the same disk and gets the same packets in both. So the gap is the only answer that is right in both, and both ends are told. An agent avoids it by the manual's second rule: send again before anything new.

**Not built.** Putting the message first where every later one is unread, unmarked and from this start. That would not cover this seed, and needs places between those that are on the disk.

The check is unchanged, so it still reports such schedules.

**Two runs, for what is left.** A host starts on a disk whose one life took "open" and met nobody. Its neighbours name another life, which sent "close". Either the disk came after that life, or it came before and has been put back. "open" is owed in the first run, and out of order in the second. Only a host that refused all messages after each start, until it had met a neighbour, would avoid that. It could then not even serve two of its own agents while cut off.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

**A model-run second reading, at the end of version 8.** The two runs hold for the third form. The first two are not impossible, as this page says, and take at least three faults. In all of them the message was only `queued`, order holds and both ends are told.
