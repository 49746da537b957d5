# QA3: a slot whose tally its only voter had lost was marked `unused`

State: fixed

Found by a model-run test of handovers, on real hosts. The fix of [PF1](PF1-restart-with-a-voter-down-bars-restores.md) brought it in.

**Cause.** The reader took a voter that had caught up for one that would know of a round in any slot.

**Fix.** The voter marks each slot itself, by the test that its pledges pass.

**Test.** `TestOnlyVoterMarksNoSlotUnusedThatItHasLost`.

**Cost.** A few bytes in a report.
