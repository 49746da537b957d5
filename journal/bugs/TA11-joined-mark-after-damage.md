# TA11: after damage to the outbox, confirmed messages between many gaps ended `undeliverable`

State: fixed

**In version 5.** The list on disk has the unfinished numbers ([mail-lives.md](../mail-lives.md)). `TestSecondRestartAfterALostRowKeepsItsReceiptTrue` passes. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [TA3](TA3-repeat-after-a-damaged-outbox.md), on real processes.

**How it showed.** Twelve messages waited between twelve that expired. The sender's host lost `store.keys`, and the receiver confirmed all twelve. When they were sent again, four ended `undeliverable`.

**Cause.** The receiver's mark came while those numbers had no runs, so the outbox joined the gaps around them.

**Fix.** Such numbers are held unfinished from the start that finds the damage, and each gets its outcome as the mark comes.

**Test.** `TestLateRepeatOfALostRowBetweenManyGapsGetsATrueReceipt`.

**What is left.** Only memory knows of them, so a further restart before the mark comes brings the bug back. Keeping that on the disk was not tried. `TestSecondRestartAfterALostRowKeepsItsReceiptTrue` is an expected failure.

**Not traced.** A later model-run check saw one confirmed message end `undeliverable` with few gaps, after both hosts' stores were damaged within 3 s. In that run a receiver with no cursor also got a gap for messages that it had consumed.
