# TA10: a damaged inbox dropped sound messages, and a restart forgot their gap

State: fixed

**Found by** a model-run test of the fix of [TA4](TA4-damaged-inbox-makes-a-gap.md), on real processes. That fix caused it.

**How it showed.** A sender's host lost its disk, and a bit of another pair's row went wrong at the receiver's. That host restarted twice. An acknowledged message never came, and nor did a gap.

**Cause.** Every pair started over, and the count of what it had dropped was only in memory.

**Fix.** A pair with one session and no hole keeps its messages. For the others, the stream's row keeps the count.

**Test.** `TestDamageToAnotherPairsRowLosesNoMessageSilently`.

**Cost.** One more entry in such a row, at the highest place, until the messages or their gap have come. Older rows read as before.
