# VA1: while the receiver's disk was full, new sessions were taken, and held up those in use

State: fixed

**Found by** a model-run test of the fix of [TM1](TM1-simulated-crash-takes-back-old-writes.md), on real processes. That fix caused it.

**How it showed.** The receiver's disk was full, and its agent went on reading. Of 11,500 brief sessions none was refused, and 749 never came. Nor did the next message of a session in use. The sender was told `undeliverable`.

**Cause.** A host whose disk fails forgets no session. But it still told the sender's host that the expired ones were about to go, so that refused nothing, and the pair's queue stood behind a session with no room.

**Fix.** While its disk fails, a host counts on no session going. New sessions are refused, and those in use go on.

**Test.** `TestSessionInUseGoesOnWhileAFailingDiskKeepsTheCursorFull`.

**Cost.** Once the disk is mended, the first new session is still refused. That refusal has the sender's host ask again.
