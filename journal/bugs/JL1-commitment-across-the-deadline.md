# JL1: a commitment whose sync spanned the deadline was never sent

State: fixed

Found by a model-run reading of [overtime](../overtime.md), and a sweep of link delays in the simulator. No release had overtime.

**How it showed.** Five voters with disks of 60 ms and links of 380 ms saved their round after 6.0 s, through closers. With links of 360 or 400 ms the opener finished it in 2.3 and 2.5 s.

**Cause.** A signature is dropped if its voter has left the view during the sync, and the deadline counted as that. A repeated call was refused too, since the voter then held a lock.

**Fix.** A commitment may leave for as long as the voter could still give it: until it answers a closer. Endorsements still end at the deadline. The round now takes 2.4 s.

**Tests.** `TestCommitmentWhoseSyncSpansTheDeadlineStillFinishesTheRound` and `TestOnlyACommitmentMayLeaveAfterTheDeadlineAndOnlyBeforeACloserIsAnswered`.
