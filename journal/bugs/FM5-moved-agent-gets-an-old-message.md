# FM5: an agent that was moved back got a consumed message again, unmarked

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" waited for an absent agent, which was moved, consumed "open" and "close", and was moved back. It got "open" again.

**Cause.** A new manifest left the inbox of an agent that had gone as it was. The sender also marked a repeat by the number of the receiving incarnation, which two hosts can share.

**Fix.** A host delivers nothing that it took before its agent last moved. Such a message keeps its place, and must come again from its sender's host, or becomes a gap.
Each stored run names the manifest of that move, so the rule also holds for a host that was down meanwhile. The sender marks all that it has sent before when a lane moves.

**Tests.** `TestAgentThatIsMovedBackGetsNothingThatItConsumedElsewhere`, `TestMessageThatWaitedWhileBothItsAgentsMovedDoesNotFollowALaterOne` and `TestMessageThatWaitedOnAStoppedHostDoesNotFollowALaterOne`.

**Cost.** One number in each stored run of the inbox. After a return, waiting messages travel again, and wait for their sender's host if that is down. If it has lost them, they become gaps.

**Wrong guesses.** We first only marked the old copies, and asked their sender's host. If the sender had moved too, its new host could not speak for them, and one came after a later message about once in 2,000 schedules.
We then dropped them in that case alone. That missed a sender whose disk was lost, and a receiver's host that saw neither move happen.
