# XM14: undeliverable message is never erased

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A paused `qmesh listen` is attached. A message ends `undeliverable`.
- **How it shows.** 30 s later its row and its key are still in the folder of the receiver's host.
- **What is right.** Erased after about 5 s.
- **Cause.** `expireIn` (mailbox/blank.go) passes over a handed run, so its payload stays for as long as the reader is attached.
- **Fix.** A run that a reader has is let go 2 s after its expiry. It keeps its part of the reader's window until the confirm, or a stalled program would be sent ever more.
- **Tests.** `TestExpiredMessagesOfAStalledReaderAreErasedAndStillCountAgainstIt`.
