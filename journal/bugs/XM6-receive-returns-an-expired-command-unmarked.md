# XM6: receive returns an expired command unmarked

State: open

Known issue (Sending messages): Receive returns an expired command unmarked.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A Go receiver runs the manual's loop, and works 12 s on one message. "close" is sent meanwhile, with 2 s to live.
- **How it shows.** Its next `Receive` returns "close" 10 s after the expiry, unmarked, when the sender has long been told `undeliverable`.
- **What is right.** A gap, as the JSON `Receive` gives, or a mark. The manual warns of slow agents, but this one had not been handed the message, and `Message` has no deadline to check.
- **Cause, by reading.** `Mail.exchange` reads the pipe eagerly into `inSender.unread`, and `inbox.take` (client/mail_receive.go) knows no expiry: a `Delivery` carries none.
- **Tests.** None yet.
