# WX3: a send with no session failed, was kept, and came once for each try

State: fixed

Found by a model-run test of the fix of [PS3](PS3-message-sent-again-gets-a-gap.md), on real hosts. That fix caused this form, and no release had it.

- **How it showed.** A host had a new disk beside a dead neighbour, and the operator had ended its wait. Each send failed with "send them again". Four tries gave four deliveries, three of them unmarked.
- **Cause.** The call failed after the message was taken, which is safe only if a repeat can be known.
- **Fix.** That wait is undone for messages that the host numbers. They are `queued` once they are on its disk. On real hosts one try gave one delivery.
- **Test.** `TestSendWithNoSessionThatANewDiskKeepsDoesNotFail` failed before.
- **Cost.** Such a message can become a gap if the host restarts in that state, and both ends are told. That is listed under PS3, and is the smaller harm.
