# PE5: a sender that was moved back sent an old message after a later one

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** "open" was queued on a host that went down. Its sender moved and sent "close", which was consumed. Then the sender was moved back, and the receiver to a new host. With no cursor, it got "open", marked as a possible repeat.

**Cause.** The first host offered its old runs as live ones. Only the receiver's former host, or its cursor, knew that they were overtaken.

**Fix.** A host sends a gap in place of any run that it took before its sender last came to it. It is [FM5](FM5-moved-agent-gets-an-old-message.md)'s rule for the outbox. A copy that the receiver's host already has keeps its place.

**Test.** `TestMessageThatASenderLeftBehindIsAGapThoughItComesBack`. The first script now gets "close", a gap and "last", in 2 of 2 runs.

**Cost.** Such a message is a gap even if its sender sent nothing while it was away. Rows of format versions 1 and 2 do not say when they were taken, and are sent as before.
