# UA4: a message that no disk had was called `acknowledged`

State: fixed

**Found by** a model-run test of the fix of [TA3](TA3-repeat-after-a-damaged-outbox.md), on real processes. That fix caused it.

**How it showed.** Two messages were queued, and a bit of the first one's key went wrong. `qmesh send --until acknowledged` printed "2 of 2 acknowledged", and the receiver got a gap and the second.
It needed no fault if a full link had refused a message, and that was sent again after a later one.

**Cause.** A number with no payload stays unfinished until the receiver's host says what became of it. It got the receipts of an ordinary run meanwhile, and the receiver's word on its disk passes over gaps.

**Fix.** Such a number gets no receipt but its final one. `Send` and `GetReceipts` leave it out. On real processes none of the four forms gives the false receipt now. A repeat after a second fault is [VA2](VA2-repeat-acknowledged-over-a-gap.md).

**Test.** `TestNumberWithNoPayloadIsNeitherQueuedNorAcknowledged`.

**Cost.** The answer to a repeated `Send` can lack numbers, or be empty. `qmesh send --until` waits for the final receipt of such a message.

**Not built.** Failing that `Send` with `unavailable`. An agent that keeps the rules would send nothing new until the number is final, and only a later message may bring that about before its expiry.
