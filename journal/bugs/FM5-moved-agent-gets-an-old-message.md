# FM5: an agent that was moved back got a consumed message again, unmarked

State: partly fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" waited for an absent agent, which was moved, consumed "open" and "close", and was moved back. It got "open" again.

**Cause.** A new manifest left the inbox of an agent that had gone as it was. The sender also marked a repeat by the number of the receiving incarnation, which two hosts can share.

**Fix.** Any move of an agent puts its inbox in the same doubt as a start does: the runs are marked, and wait for their sender's word. The sender marks all that it has sent before when a lane moves.

The simulator then found a kin, about once in 2,000 schedules. If the sender has moved too, its new host cannot speak for the old copy, which came marked, but after a later message. Such a copy now counts as missing
(`TestMessageThatWaitedWhileBothItsAgentsMovedDoesNotFollowALaterOne`). By our reading it can still come so, to an agent without its cursor, if the receiver's host is down from before its agent leaves until after it is back.

**Test.** `TestAgentThatIsMovedBackGetsNothingThatItConsumedElsewhere`.

**Cost.** Up to 3 s after a return, if the sender's host is out of reach.

**What is left.** By reading: if both agents are moved while the receiver's first host is down, a receiver with no cursor can get an old message, marked, after a later one. That has no expected failure.
