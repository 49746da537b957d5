# BC5: a message that is consumed on a read-only disk comes again

State: open

Known issue (Sending messages): A message that is consumed while its receiver's host has a read-only disk can come again, with `may_repeat`, if the sender's host is off when the disk is back.

Found by a model-run test of the fix of [XM1](XM1-consumed-message-comes-again-after-a-clean-restart.md), on real hosts. Version 5 has it too. A receiver that keeps its cursor gets no repeat.

By reading, the files hold a run that a start with no store knows nothing of, so it withholds no status. No fix was tried: to withhold every status there would bring back [BC2](BC2-withheld-confirm-ends-later-messages.md).

`TestMessageConsumedOnAHostWithNoStoreStaysAway` is the expected failure, and `TestMessageConsumedBetweenRestartsStaysAway` its control.
