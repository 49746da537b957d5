# KW5: a message with 12 h to live ended `undeliverable` within 4 s

State: fixed

**In version 5.** A first try may leave unsynced again, but the receiver's host then keeps no trace of it ([mail-ahead.md](../mail-ahead.md)). `TestMessageThatLeftUnwrittenIsNotGivenUpEarly` tells this story of such a one. The rest of this page tells of version 4.

**Found by** the simulator, in seeds 1400176975 and 1600089975 of f74d572.

**Cause.** A message left its host before it was on the disk. The host stopped and got a new key, and the receiver held the message as missing. Nobody had it to send again, and a later short-lived message ended the wait.

**Fix.** No run leaves before it is synced. A message that no host wrote was never `queued`, and is a new one when its agent sends it again. The outbox is written after any batch of events, at most every 15 ms unless a message is lone.

**Test.** `TestMessageThatItsHostNeverWroteIsNotGivenUpEarly`.

**Cost,** measured in the simulator. The sender's host writes every message: 10.1 MB for 10 MB, where it wrote under 0.5. With 200 batches a second it syncs about 75 times a second, where it synced under 10.
Each message waits for one sync, and none leaves a host whose disk takes no writes.

**What else it showed.** The shift in timing made a flow blame its path when all hosts turned short of time. The old code did so too, at 9 of 40 starting moments. A timeout now allows for the host's own overload, and it happens at 2.
Saving once a tick was tried first. It made frames of one packet, which neighbours read at once, and more than doubled the updates to an overloaded host's agents.
