# PF2: while a handover waited, gateways held every restore back

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts. Each read of an unused slot also took 6 s, so a gateway outside the electorate shed 11.5 s late.

**Cause.** A read wanted the newest term's quorum, which is just what is missing.

**Fix.** Voters say in which slots they have not stopped, and such a quorum of the term in force answers for those (`history/waiting.go`). A pledge already bars any stop before its slot.
A host that takes no part also wants a third of the newest voters among them, as it does for a record: see [FR3](FR3-rounds-of-a-wait-unreadable.md).

**Tests.** `TestUnusedSlotOfAWaitIsSoonEmpty` and `TestTermThatHasStoppedCallsNoSlotEmpty`.

**Cost.** One more field in a survey's answer.
