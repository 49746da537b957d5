# K24: a receiver with no cursor gets repeats

State: limit

Known issue (Sending messages): A receiver with no cursor gets messages again, marked `may_repeat`.

Found by a model-run review of version 5's manual, journal and tests.

**Two runs.** A program is handed a message, and dies before its confirm reaches the host. In one run it has acted on the message, and in the other it has not. Its successor shows no cursor, so the host gets the same calls in both. It hands the message over, and `may_repeat` says that it does not know. One whose sender was told `consumed` stays away: [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md).

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
