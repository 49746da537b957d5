# TA4: one wrong bit at the receiver made a gap of a message that its sender still held

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** Three messages waited, and one bit of `store.keys` was changed. The receiver got the first, a gap and the third.

**Cause.** The inbox went back to before a damaged row only if it was shown that row. The store drops such a row first, and names only its table. The hole then counted as a gap.

**Fix.** When a start finds rows of the inbox lost, the inbox lets go the waiting messages of each pair whose order is in doubt, and their senders' hosts send them again in order (`mailbox/damage.go`).
What such a host has lost too becomes a gap. On real processes all three now come.

**Tests.** `TestRowThatTheStoreDropsFromTheInboxLosesNothingAndKeepsTheOrder` and `TestWhatADamagedInboxLetsGoIsAGapIfItsSenderHasLostIt`.

**Cost.** A pair is in doubt if it has lost a row itself, unless that was at the end of its only session. Its sound messages wait for their sender's host, and become gaps if that has lost its disk as well.
The first form of this fix caused [TA10](TA10-dropped-messages-forgotten.md), and the second [UA1](UA1-dropped-messages-leave-no-gap.md) and [UA2](UA2-damage-to-another-pair.md).
