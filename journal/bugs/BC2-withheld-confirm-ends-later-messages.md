# BC2: with a hung disk, one withheld confirm made later messages undeliverable

State: fixed

Found by a model-run test of the fix of [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md), on real hosts. No release had it.

- **How it showed.** The receiver's disk hung with one stored message. Eight later ones were confirmed at once, and all ended `undeliverable`.
- **Cause.** A status covers all numbers up to its mark, so none could pass the withheld confirm.
- **Fix.** After 5 s, or half of the time that a consumed message has left, the status goes all the same, and names the numbers that the disk could still bring back. The sender's host takes the mark, but keeps those messages unfinished until a later status clears them or they expire. Either way they end `consumed`. Since unfinished messages are stored and sent again, that outlasts restarts of both hosts. A hung disk at the sender likewise keeps back only the receipts of what it has written, each until its own expiry.
- **Cost.** While a disk hangs, the messages that it has written stay `acknowledged` or `queued`, and take room in the outbox. Their receipts can follow those of later messages.
- **The first fix** let the status go with no such warning. That made the receipt false after a blackout, which was the rest of XM1.
- **[A second](../patches/receipt-at-its-own-expiry.patch)** was undone, since ten owed messages then expired in `scenarios/drawn/heal-at-a-slots-start`. The cause of that was [XM23](XM23-proofs-hold-a-flow-on-a-dead-path.md).
- **Tests.** `TestConfirmThatNoDiskTakesMakesNoLaterMessageUndeliverable`, `TestSendersHungDiskPutsOffNoReceiptPastItsExpiry`, `TestReceiptDoesNotWaitForTheExpiryOfALaterMessage`, `TestWithheldReceiptComesHoweverTheHangEnds`.
