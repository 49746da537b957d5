# UA2: a wrong bit in one pair's row cost other pairs their acknowledged messages

State: fixed

**In version 5.** Each entry is on disk twice, so a lost row keeps its place, and costs no other message ([mail-lives.md](../mail-lives.md)). `TestGapForWhatADamagedInboxHasDroppedComesAheadOfLaterMessages` and `TestSoundMessageOfAMovedSenderOutlivesDamageToItsPair` pass. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [TA4](TA4-damaged-inbox-makes-a-gap.md), on real processes. That fix caused it. The second form was reported as UA6.

**How it showed.** "open" was acknowledged, its sender's disk was lost, and a bit of another pair's row went wrong at the receiver's. "close" came, and 10 s later a gap for "open".
And two acknowledged messages of a sender that had moved became gaps, after that wrong bit alone.

**Cause.** Nothing showed whose row was gone, so every pair with several sessions dropped its messages. A former host cannot send them again, and their gap had no place in the queue.

**Fix.** The inbox notes on disk how far each stream's rows go. A pair that has them all keeps its messages. On real processes all messages now come, in order, in both forms.
The note also gives a gap for a stream's last row, if the sender's host has lost that too.

**Test.** `TestDamageToAnotherPairsRowCostsAPairNothing`.

**Cost.** One more small row for each stream with messages on the disk. An earlier build drops it, and a later one writes it at its first start.

**What is left.** Both forms, for the pair whose own row is hit, and for all pairs if the damage is to the list of sessions or comes at the first start after the upgrade.
The receiver gets a gap in each case. `TestGapForWhatADamagedInboxHasDroppedComesAheadOfLaterMessages` and `TestSoundMessageOfAMovedSenderOutlivesDamageToItsPair` are expected failures.

**Not built.** Keeping that pair's sound messages. The lost one's place went with its row, so its repeat could come behind them, which was [TA5](TA5-damaged-inbox-breaks-the-order.md).
