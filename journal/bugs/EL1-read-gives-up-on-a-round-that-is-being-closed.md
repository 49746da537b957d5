# EL1: a read gave up on a round that was being closed

State: fixed

Found by CI, in one run of `TestEveryTimedPromiseHoldsOnTheFakeClock`. An opener said `saved` and was killed at once. A healthy voter, asked 2.3 s later, said `overdue` after exactly a second.

**Cause.** The record died with its opener, so the voters had to close the slot, which begins at its deadline. A read asked each voter once, and ended with a quorum's answers or after a second.
A read that came just before the closer had finished therefore said `overdue`, with four of its five seconds unused.

That run's record was not kept, and 21 more runs passed. The cause is inferred from its times, and the simulator then showed it on every reader.
Our first guess was that requests were lost at a dead relay, and that the second was too short. A longer wait alone mends nothing, since the answers that have come are not asked for again.

**Fix.** A read of one slot whose round is less than 10 s overdue asks again for 3 s, if any other host answers (`history/closing.go`).

**Cost.** Such a read says `overdue` after up to 4.4 s, where it took one at most. Followers, listings and hosts that are cut off say it as soon as before.

**Test.** `TestTallyWhoseRecordDiedWithItsOpenerIsReadOnceTheVotersHaveClosedIt`.
