# EL3: a proof that came just as a round opened cost that round

State: fixed

Found by repeating `TestEveryTimedPromiseHoldsOnTheFakeClock`: one run of 33 lost a winnable round. A relay was convicted in the very instant in which the round opened.

**Cause.** A voter refuses a tally that counts a host which it knew for a culprit when the round opened. It took a proof of that same instant for an earlier one, though the opener could not have had it.
An opener signs one tally, so the round failed. Real clocks have no such ties, but they have a wider gap: the voter went by the motion's date, so an opener whose clock was ahead lost its round to any proof that came within that lead.

**First fix.** Only a proof from before the motion's date counted against it (`round/voter.go`). The next 57 runs passed, with the attempt below in place too.

**Undone.** We also took a round to have opened no later than its motion came ([patch](../patches/proof-after-a-motion-that-is-dated-ahead.patch)). At first that cut the agents' time to vote short, in 5 schedules of 300.
Then schedule 1412 broke T1: a paused voter got a proof and a later motion at once, and endorsed a tally that counted the culprit. A failed round is the safer fault, so the check stayed and the change went.
To mend both, an opener would have to be able to sign a second tally without the culprit.

**Second fix.** Since [KS3](KS3-quarantined-host-counted.md), neither the motion's date nor any clock plays a part. A tally that can spare the culprit is endorsed. One that cannot fails, as [the manual](../../docs/rounds.md#the-quorum) says.

**Tests.** `TestProofThatComesAfterTheMotionCostsNoRoundWhateverTheMotionsDate` and `TestFewConvictionsAtTheWorstMomentCostNoRound`.
