# XM18: a message that left unwritten comes again with no mark

State: fixed

Found by a model-run review of version 5, and then shown in the simulator.

- **How it shows.** A reader gets a message that left ahead of its sender's sync, and goes without confirming. The channel starts again, after a bad record or a restart. The next reader gets the message without `may_repeat`.
- **Cause.** `retract` (mailbox/ahead.go) kept only the runs that the present reader had. It forgot those of an earlier one, so they came back as new.
- **Fix.** It keeps those too.
- **Tests.** `TestUnwrittenMessageThatAReaderHasHadIsMarkedAfterItsChannelRestarts`.
