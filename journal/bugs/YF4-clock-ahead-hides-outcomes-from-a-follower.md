# YF4: a clock that was ahead for a moment hid outcomes from a follower

State: fixed

Found by the simulator, in 1 of about 30,000 schedules: seed 9004995 at 8c74428f.

**How it showed.** A follower on a host that is no voter got no outcome and no error, until the time had come that the host's clock had once read.

**Cause.** The host asked where the history begins while its clock was ahead and there was no round yet. It took its own present for the answer, and kept that.

**Fix.** It asks again once its clock shows that the answer reaches past the moment of the question.

**Test.** `TestClockThatWasAheadBeforeTheFirstRoundHidesNoOutcome`.
