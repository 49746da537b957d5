# FM9: a pair's stream was stuck after its receiver was moved and moved back

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** After a full inbox and two moves, every message of a pair ended `undeliverable` until a host restarted.

**Cause.** The receiver's host dropped the pair's runs until a resume. The sender's ignored its "ready" while the agent was elsewhere, and it was never said again.

**Fix.** A lane resumes whenever it comes to a channel. A host that is still waiting for room answers that with "ready", so both start afresh.

**Test.** `TestPairThatWaitedForRoomGoesOnWhenItsReceiverIsMovedBack`.

**Cost.** Four bytes for each new pair.

**What went wrong on the way.** The resume made a new lane look as if it had waited since the host's start, and its first burst was refused as congestion. A lane's credit now starts when the lane does.
