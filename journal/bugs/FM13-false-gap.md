# FM13: a gap came for messages that were consumed

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** An idle `Mail` went on after 256 other sessions of its pair. Its receiver was told that the first five messages would never come.

**Cause.** Both hosts and the cursor had forgotten the session, and `skip` does not tell consumed from lost.

**Fix.** A batch also gives the highest number that was consumed, and a host that does not know the session starts from there. The Go library sets it.

**Test.** `TestForgottenSessionGoesOnWithNoGapForWhatWasConsumed`.

**Cost.** One field. A program in another language needs it only after a day's silence.
