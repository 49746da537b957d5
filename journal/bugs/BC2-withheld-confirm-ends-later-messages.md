# BC2: with a hung disk, one withheld confirm made later messages undeliverable

State: partly fixed

Known issue (Sending messages): While a disk hangs, a message that is consumed in its last 5 s can end `undeliverable`, if a later one lives longer.

Found by a model-run test of the fix of [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md), on real hosts. No release had it.

- **How it showed.** The receiver's disk hung with one stored message. Eight later ones were confirmed at once, and all ended `undeliverable`.
- **Cause.** A status covers all numbers up to its mark, so none could pass the withheld confirm.
- **Fix.** Once a later message has waited 5 s for a sync, or until its expiry, the status goes all the same. So does a receipt, if the sender's disk hangs.
- **Cost.** Only the sender's host then has the confirm on disk. If the receiver's host restarts and cannot ask it, a receiver with no cursor gets a marked repeat.
- **What is left.** An earlier message that expires within those 5 s waits for the later one. [A fix](../patches/receipt-at-its-own-expiry.patch) was undone: with it, ten owed messages expired after the partition in `scenarios/drawn/heal-at-a-slots-start`. That was not traced, so its other timing may only have shown another fault.
- **Not built.** A status that names consumed ranges beyond its mark would avoid that.
- **Tests.** `TestConfirmThatNoDiskTakesMakesNoLaterMessageUndeliverable`, `TestSendersHungDiskPutsOffNoReceiptPastItsExpiry`. `TestReceiptDoesNotWaitForTheExpiryOfALaterMessage` is expected to fail.
