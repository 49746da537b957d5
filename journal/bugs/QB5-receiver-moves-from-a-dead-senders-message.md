# QB5: an acknowledged message was lost with no gap when its receiver moved while its sender's host was dead

State: fixed

**Found by** a model-run test of [PE1](PE1-message-lost-in-two-retirements.md)'s fix, on real processes.

**How it showed.** "open" was acknowledged, and unread. Its sender's machine died with its disk. `publish` then moved the receiver, which later got "close" alone.

**Cause.** An inbox counted on the host that had sent a stream until their channel began anew. A dead host begins none.

**Fix.** That host counts only once it has acknowledged a segment that left after the inquiry began.

**Test.** `TestReceiverMayNotMoveFromTheOnlyHostThatKnowsOfItsMessage`. In the first script the move is refused. Once the receiver has read, it is taken, and the receiver has had "open" and "close".

**Cost.** A receiver with unread messages cannot move while their sender's host is down or cut off. Otherwise its move takes about a second longer.
