# UA1: what a damaged inbox had dropped left no gap, if its sender's host was retired or its receiver moved

State: fixed

**Found by** a model-run test of the fix of [TA4](TA4-damaged-inbox-makes-a-gap.md), on real processes. That fix caused it.

**How it showed.** Two messages were acknowledged, and their sender's host died. A bit went wrong at the receiver's, and the dead host was retired. Nothing came.
With a lost disk in place of the retirement, `publish` let the receiver move, and nothing came either.

**Cause.** Only a word from the sender's host turned the count of dropped messages into a gap. The inquiry before a move, and the word to the new host, did not look at that count.

**Fix.** Both now do. The gap comes at once when the sender has left the mesh or its host is quarantined, as it does for waiting messages.
On real processes the receiver now gets both gaps, and `publish` refuses the move.

**Tests.** `TestWhatADamagedInboxHasDroppedIsAGapOnceItsSenderIsRetired` and `TestWhatADamagedInboxHasDroppedIsAGapAtItsReceiversNewHost`.

**Cost.** None.
