# BC1: over TLS, a slow upload was taken for an abandoned one

State: fixed

Found by a model-run test of the fix of [XE9](XE9-earlier-message-arrives-after-a-later-one.md), on real hosts. No release had it.

- **How it showed.** A message of 1 MB on a line of 1 Mbit/s was uploaded again and again, until it expired.
- **Cause.** The host dropped a remote batch if its agent had opened another exchange or made a `Send` since it was written. The library's own question for the clock did that, and so did a heartbeat.
- **Fix.** That rule is gone. A slow line and a dead one look alike, and a batch is too costly to send back.
- **Tests.** `TestBatchOnASlowLineIsTakenThoughItsAgentHasSentAnotherMeanwhile`.
