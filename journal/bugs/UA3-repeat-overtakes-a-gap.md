# UA3: after damage to the outbox, a repeat came ahead of the gap of an older session

State: fixed

**In version 5.** Each entry is on disk twice, so a lost row keeps its place ([mail-lives.md](../mail-lives.md)). `TestGapOfALostRowComesAheadOfARepeatThoughSessionsTookTurns` passes. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [TA3](TA3-repeat-after-a-damaged-outbox.md), on real processes. That fix caused it.

**How it showed.** "open" and "close" were queued in two sessions, and their host lost `store.keys`. Only "close" was sent again. It came 9 s before the gap for "open".

**Cause.** All of a pair's sessions waited 10 s for repeats, and only a new message ended that.

**Fix.** A repeat ends the wait of each session whose first lost message is older than its own session's. On real processes the gap now comes first.

**Test.** `TestRepeatOfALostRowFollowsTheGapOfAnOlderSession`.

**Cost.** An agent with several sessions must repeat the oldest first. Otherwise the older ones become gaps, and both ends are told.

**What is left.** Two sessions of one agent that took turns. The gap of the one that began later can come up to 10 s late. The order of their later messages went with the rows.
Ending every other session's wait would keep the order, and make gaps for an agent that repeats all of its sessions in turn. `TestGapOfALostRowComesAheadOfARepeatThoughSessionsTookTurns` is the expected failure.
