# XM1: consumed message comes again after a clean restart

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two agents of one host. The sender is told `consumed`. The host gets SIGTERM just then, and starts again. The receiver has no cursor.
- **How it shows.** The message comes again, with `may_repeat`. It was seen up to 0.5 s after the receipt.
- **What is right.** It "never comes again, whatever cursor the agent starts with". K24 allows marked repeats, but the manual and `Confirm` rule out this one.
- **Cause.** `Mailbox.confirm` (mailbox/confirm.go) sends the status, and `outStream.finish` the receipt, before any disk has the confirm. Not even a clean stop writes `Mailbox.unsaved`.
- **Fix.** A host that has written a message keeps back the word that it is consumed until its disk has the confirm, or the message has expired (`mailbox/withhold.go`). That holds for the receiver's host's status and for the sender's receipt. Writing at a clean stop would have left the same fault after a power cut.
- **Cost.** A lone message whose sender listens for receipts takes 2.03 syncs where the limit was 1.25, and its receipt waits for the second. No fewer will do once the message is written: a blackout brings it back unless some disk has the confirm. With no listener, and on a busy host that never writes the message, nothing changes. `TestAMessageCostsLittle` has all three cases.
- **A slip.** At first the rest of a batch could stay `queued`: it was named as stored while the confirm of its start was withheld. `TestMailSurvivesTheLossOfEveryDisk` failed in 49 of 360 runs for that.
- **Tests.** `TestRestOfABatchIsAcknowledgedWheneverItsStartIsConfirmed`, `TestConsumedMessageStaysAwayAfterABlackout`, `TestConfirmThatNoDiskTakesIsReportedAtTheExpiry`.
- **Disks that take no writes** needed more: [BC2](BC2-withheld-confirm-ends-later-messages.md) and [BC5](BC5-message-consumed-on-a-read-only-disk-comes-again.md). `TestConsumedMessageStaysAwayAfterAHungDiskAndABlackout` shows it.
