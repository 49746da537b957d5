# NA6: one bad motion broke the calls of every agent on a `Conn`

State: fixed

The account is in [FM11](FM11-a-mail-stops-for-good.md). The test is `TestCallThatCannotBeSentIsRefusedAtOnce`.

**Cost.** None that is known.
