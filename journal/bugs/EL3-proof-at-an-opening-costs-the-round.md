# EL3: a proof that came just as a round opened cost that round

State: fixed

Found by repeating `TestEveryTimedPromiseHoldsOnTheFakeClock`: one run of 33 lost a winnable round. A relay was convicted in the very instant in which the round opened.

**Cause.** A voter refuses a tally that counts a host which it knew for a culprit when the round opened. It took a proof of that same instant for an earlier one, though the opener could not have had it.
An opener signs one tally, so the round failed. Real clocks have no such ties, but they have a wider gap: the voter went by the motion's date, so an opener whose clock was ahead lost its round to any proof that came within that lead.

**Fix.** A round has opened no later than its motion came, and only a proof from before then counts against it (`round/voter.go`). A proof that is 2 s old still does in any case.

**Cost.** None.

**Tests.** `TestProofThatComesInTheInstantOfAnOpeningCostsNoRound` and `TestProofThatComesAfterTheMotionCostsNoRoundWhateverTheMotionsDate`.
