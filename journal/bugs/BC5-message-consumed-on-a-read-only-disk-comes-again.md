# BC5: a message that is consumed on a read-only disk comes again

State: fixed

Found by a model-run test of the fix of [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md), on real hosts. Version 5 has it too. A receiver that keeps its cursor gets no repeat.

- **Cause.** The files hold a run that a start with no store knows nothing of, so it withheld no status.
- **Fix.** Such a host says so in each status. The sender's host then keeps back the receipt of any message that an earlier start may have had, as in [BC2](BC2-withheld-confirm-ends-later-messages.md).
- **Cost.** That receipt waits until the disk is back, or the message expires. New messages get theirs at once.
- **Tests.** `TestMessageConsumedOnAHostWithNoStoreStaysAway`, with the control `TestMessageConsumedBetweenRestartsStaysAway`.
