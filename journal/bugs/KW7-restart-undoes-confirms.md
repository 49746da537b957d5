# KW7: a restart of the receiver's host made consumed messages `undeliverable`

State: fixed

It had one cause with [FM4](FM4-confirmed-messages-undeliverable.md), which has the account. The test is `TestEveryConfirmedMessageBetweenGapsEndsConsumed`.

**Cost.** None beyond that of FM4.
