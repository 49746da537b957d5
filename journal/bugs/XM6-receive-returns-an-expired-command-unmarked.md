# XM6: receive returns an expired command unmarked

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A Go receiver runs the manual's loop, and works 12 s on one message. "close" is sent meanwhile, with 2 s to live.
- **How it shows.** Its next `Receive` returns "close" 10 s after the expiry, unmarked, when the sender has long been told `undeliverable`.
- **What is right.** A gap, as the JSON `Receive` gives, or a mark. The manual warns of slow agents, but this one had not been handed the message, and `Message` has no deadline to check.
- **Cause.** `Mail.exchange` reads the pipe eagerly into `inSender.unread`, and `inbox.take` (client/mail_receive.go) knows no expiry: a `Delivery` carries none.
- **Fix.** A delivery on an exchange has two bounds on its expiry, by the host's clock. `Receive` looks at them as it returns. Past the later one the message is a gap, and is confirmed as one. From 250 ms after the earlier one it has `may_be_late`, so no guess at a clock makes a gap. The host believes a client's gap for a run that has expired, even if it joins one of the host's own.
- **Cost.** About 10 bytes for each delivery. A receiver asks for its host's clock every 10 minutes, on a second connection. Programs must be built again to get the fix.
- **Tests.** `TestMessageThatExpiresBeforeItsProgramAsksIsAGap`, `TestVerySlowGreetingPutsNoExpiryInDoubt`, `TestMessageThatItsClientFoundExpiredIsNotCalledConsumed`.
