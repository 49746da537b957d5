# TA2: after its receiver had moved, one lost disk took an `acknowledged` message with no gap

State: partly fixed

Known issue (wrong): If its receiver moves, an acknowledged message can become a gap when its sender's disk was lost or restored before a forced move, or after it while the old host is silent. Keep each until its final receipt.

**The fix of the race.** A message that was sent just after the loss could leave before the deposit came, which was then passed over. So one fault after a move was enough.
A host that no voucher shows to have its latest disk now asks the receiver's old host for its deposits, and holds that pair until the answer (`mailbox/reclaim.go`). `TestMessageThatIsSentJustAfterALostDiskWaitsForTheDeposit` failed before.
After a reboot or a lost disk, the first message for an agent that has moved so waits one round trip. If the old host is silent, it waits 3 s, or half of its time. A deposit costs one more sync, a vouched one.

**The fix of the loss.** At the move, the sender's host deposits a signed backup of the pair's outbox with the old host (`mailbox/deposit.go`). That gives it back on each new channel, and erases it once the new host has stored it or all has expired.
A sender's host on a new disk restores it as any backup, so the messages come with `may_repeat` and `may_be_late`, and overtake nothing. The old host cannot alter it, and is given only payloads that it has had.
Without it, `TestAcknowledgedMessagesOfAMovedReceiverOutliveTheirSendersDisk` fails. It costs one signature and one sync for each part at a move, and nothing otherwise. Version 5 deletes the row.

Our first form kept the order of lives that the neighbours had named. Two lost disks could then put "open" after "close": `TestDepositOvertakesNothingThatAnotherLostDiskHasSent`. The deposit now brings its own list.

A model-run test on real hosts found that a deposit from before a second move brought consumed messages back to a receiver with no cursor, and shut out the newer deposit. Such a one is now void: `TestDepositFromBeforeAnotherMoveBringsNothingConsumedBack`. If the new host's disk is lost too, that receiver can still get marked repeats, as from any backup ([K24](K24-receiver-with-no-cursor-gets-repeats.md)).

**The fix of the gap.** The new host asks the former ones before it hands over a pair's first message, and the gap goes ahead of those that wait. See [mail-counterfoils](../mail-counterfoils.md), with its cost.
`TestGapBehindAMovedReceiverComesAheadOfLaterMessages` shows it, and `TestCounterfoilLetsAFormerHostEndOnlyWhatItCovers` guards the other side.

That gap also ended the earlier messages that the new host held, if the old one called them confirmed. A repeat of a consumed message so became `undeliverable`, in 1 of 5,000 schedules with many moves. `TestGapForWhatWasDroppedEndsNoMessageThatTheNewHostHolds` shows the fix.

**Over 64 KiB waiting.** The other payloads follow in signed parts of about 256 KiB, and fill the runs that the first part lists (`mailbox/redeem.go`). The lane waits up to 3 s for each, since a receiver's host waits for only 1,024 missing runs. `TestDepositBringsBackALargeBacklog` has 4,000.
The old host now stores up to 64 MiB of deposits in place of 8, and each is sent back whole on a new channel. Further parts leave half of the channel to messages. Version 7 deletes their rows, and returns a first part of up to 128 KiB.

**A disk that is restored after the move.** The outbox takes the numbers beyond its own. They go behind its older runs, and ahead of new ones that have not left: `TestDepositJoinsWhatARestoredDiskHasAndGoesAheadOfNewMessages`.
If a new one has left, the deposit is passed over, so that the gap still comes first: `TestDepositGoesBehindNoMessageThatHasLeft`.

**How both were searched.** [A patch](../patches/mishaps-with-many-deposits.patch) plays `mishaps` alone, with many moves and restores. Its seeds 2001 to 8000 found [MV2](MV2-gap-vouches-for-an-old-message.md) and [MV3](MV3-message-asked-for-again-goes-last.md), and now pass.
With version 7's deposits, seed 4854 gave a message with no gap or mark for an earlier one, after an outbox had lost both rows of that and was then restored. It was not traced, and the new deposits may only have turned it aside.

**What remains.** The message is still a gap in these cases:

- The sender's disk was lost or restored before the move. `publish` refuses the first unless it is forced. Or the old host was out of reach from the move until the loss, or until the new host had given up.
- The sender's host has a new key, or the sender has moved too, or the receiver has moved on from a host that is down.
- A later message of the pair has left before the deposit comes, because the old host was silent for 3 s, or the restored disk lacked the manifest. Or one waits there from before another restart, or its agent has repeated only the start of a session.
- Damage has taken every trace of it, and left a later one: [MV4](MV4-deposit-follows-a-later-message.md).
- The list of waiting runs is over 2 MiB, or the old host's room for deposits is full.

Each takes a move and at least one more fault, where the promise is to outlast one, and counts a move as that. No fix that costs nothing without a fault is known for the first.
The new host gets the same packets from an honest old host that hands on its copy, and from a stolen one that makes it up. Only something that the sender's host signed before its loss could tell them apart, and that must then be signed for every message.

Two designs for the first case were weighed, and neither was built. The old host could hand its copies on, marked as unproved. But a stolen former host could then put words in a sender's mouth, for every program that does not know the mark.
Or a counterfoil could cover a hash of the payloads. That is safe and is left to try. It hashes every message on both hosts, and changes the stored rows. Eight more bytes in each run have broken two limits on cost before.
It must cover each run's date and place too, or the old host could revive or reorder it. That is some 30 bytes on every written run, with no fault in sight, so it needs timing at full size.
Taking the payloads back unproved while that host is still the receiver's was weighed too. It could forge them then in any case. But the forgery would outlast the move that is meant to end its say.

If the old host is silent for 3 s, that gap can come behind a later message, which has `after_start`.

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

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

**A model-run second reading, at the end of version 8.** The count holds: each case that is left needs a move and another fault. But the two need not be close. After a lost disk the message stays on one disk until it is finished, for up to a day.
Only the handing on of unsigned copies is shown to be impossible. The hash in the counterfoil is a fix that is left to try. The promise of no silent loss has no count of faults, and the cases with no gap keep it only by `after_start`.
