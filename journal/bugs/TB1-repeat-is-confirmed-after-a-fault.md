# TB1: a repeated shed that was refused, lost or overtaken was confirmed, with no command and no alarm

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** A coil with no `confirm` still held the last shed. The next met one "device busy", a lost connection, or an order for another feeder. A restore that was locked out was confirmed likewise, by a close coil that still held the last.

**Cause.** The fix of [RB0](RB0-repeated-shed-is-not-sent.md) doubted such a reading only for an order from before the start, and only until its first attempt.

**Fix.** The reading counts for no order until a command for that order has been answered. A shed is written again. A close whose answer is lost is not, and pages.

**Test.** `TestRepeatedShedIsNotConfirmedUntilItsOwnCommandIsAnswered`, `TestRepeatedShedThatIsOvertakenUnsentPages`, `TestRepeatedCloseWhoseAnswerIsLostPagesAndIsNotSentAgain`. Another went with the guessed links between coils.

**Cost.** After a lost answer, a coil that holds the shed is written once more. A repeated close whose answer is lost pages though it may have arrived.

**The [redesign](../switching.md) brought it back,** and a model-made reading of the deleted tests found that. Another option no longer ends the alarm of a shed that was never sent: `TestUnsentShedPagesThoughAnotherOptionIsOrdered`.
