# RB0: a shed that was repeated while the gateway was down was logged as confirmed, and never sent

State: fixed

Found by a review of the tests that had been changed.

**How it showed.** The coil had no `confirm` point and still held the shed before, though the breaker had been closed since. Version 3 wrote it. A repeated close was dropped likewise, and a standby confirmed a repeat that its writer never sent.

**Cause.** The fix of [KW2](KW2-snapshot-repeats.md) read every order in doubt first, and lost version 3's rule that a value which was written last says nothing of a new order.

**Fix.** That rule is back for an output that is read back itself. The shed is sent, and the close is held back and pages. A standby waits for its writer's word. Neither happens if the machine's memory shows that the order's command was answered.

**Test.** `TestCloseFromBeforeTheStartIsHeldBack`, `TestPermitEndsWithAnySignOfAnotherHand`, `TestShedInForceIsTrippedAfterAnyLossOfStateUnlessTheBreakerReadsOpen`, `TestStandbyTakesNoEarlierShedForThatOfANewOrder`.

**Cost.** After a snapshot and a boot, such a shed can be written twice to a coil that already holds it.
