# VS1: the simulator blames a listing for a tally that was saved after it

State: fixed

Found by the simulator, in 1 of 30,000 schedules. 76b96604 has it too. The product's answer is right.

**How it showed.** In seed 2400006981 host 2 lists a slot as `overdue` at 12.41 s. The voters save it at 12.45 s, and at 12.65 s the check calls the listing a breach of T2.

**Cause.** `demandOutcomes` compares a listing with what is saved when it looks, and not when the listing was made.

**Fix.** A listing owes the tallies that were saved when it began. That alone would accept more, so if another is saved meanwhile the host must list again, and show it.

**Test.** The seed is in `TestSchedulesThatOnceFailedKeepEveryPromise`.
