# TA3: after damage to the outbox, a message that was sent again was called `undeliverable` at once

State: fixed

**In version 5.** A lost row keeps its place, and a repeat fills it until it expires, or a later message has waited for 10 s ([mail-lives.md](../mail-lives.md)). `TestLostRowAheadOfASoundOneComesIfItIsSentAgain` and `TestLostRowAheadOfAnExpiredOneComesIfItIsSentAgain` pass. The rest of this page tells of version 4.

**Found by** a model-run test of messages, on real processes.

**How it showed.** The sender's host lost `store.keys`, and its agent sent two messages again. Both were called `undeliverable`, with an hour to live. One was delivered afterwards, and the other became a gap.

**Cause.** The stream's row still counted the messages, so their repeat was passed over. A number with neither a run nor an outcome was called `undeliverable`.

**Fix.** Such numbers stay unfinished until the receiver's mark covers them, or they have expired.
If a pair has no run left, the host also takes its count back for 10 s, so that the agent can send them again. Anything new ends that, and their gap goes first. On real processes both messages now come.

**What went wrong on the way.** We first waited for the repeat before we held them unfinished. By then the mark could have joined the gaps around them, and the outside check saw 4 confirmed messages of 3,295 end `undeliverable`.
And a stream that had lost its own row took its bound on deadlines from the runs that were left. It now assumes the longest expiry (`TestLostRowsOfARunAndItsStreamEndNoMessageEarly`).

**Tests.** `TestLateRepeatOfALostRowBetweenManyGapsGetsATrueReceipt`, `TestRepeatOfAMessageWhoseRowIsLostGetsATrueReceipt` and `TestQueuedMessageWhoseRowIsLostComesIfItIsSentAgainAndIsOtherwiseAGap`.

**Cost.** The gap for a lost row comes up to 10 s later.

**What is left.** A lost message that was only `queued` becomes a gap though it is sent again, if its pair has a sound run left or the repeat is over 10 s late. Both ends are told.
Its place among the pair's runs went with its row, so it could otherwise come behind a later one. Putting it back where its session's numbers show the place was not tried.
`TestLostRowAheadOfASoundOneComesIfItIsSentAgain` is an expected failure. The outside check reports such gaps, about 110 in 3,500 messages, when it damages a disk every second or two.

The same holds if a later message of its session has expired, since the count goes back only to the last final receipt (reported as UA5). `TestLostRowAheadOfAnExpiredOneComesIfItIsSentAgain` is an expected failure.

That a number is unfinished is known only in memory. After a further restart, a confirmed message between over 8 gaps can still end `undeliverable`, with "may have arrived".
