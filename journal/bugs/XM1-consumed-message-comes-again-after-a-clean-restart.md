# XM1: consumed message comes again after a clean restart

State: open

Known issue (Sending messages): Consumed message comes again after a clean restart.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two agents of one host. The sender is told `consumed`. The host gets SIGTERM just then, and starts again. The receiver has no cursor.
- **How it shows.** The message comes again, with `may_repeat`. It was seen up to 0.5 s after the receipt.
- **What is right.** It "never comes again, whatever cursor the agent starts with". K24 allows marked repeats, but the manual and `Confirm` rule out this one.
- **Cause, by reading.** `Mailbox.confirm` (mailbox/confirm.go) sends the status, and `outStream.finish` the receipt, before any disk has the confirm. Not even a clean stop writes `Mailbox.unsaved`.
- **Tests.** None yet.
