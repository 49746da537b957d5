# FH19: under one wrong clock, a new cursor missed rounds, and `decisions` left rounds out

State: fixed

Found by a model-run test of clocks.

**Cause.** A new cursor began at its host's present, and a correction moved it back only to the time of the correction. `decisions` ended its list at the present of its own machine.

**Fix.** On a host that has caught up, a cursor begins after the last round that the host knows, and no clock is asked. Elsewhere it notes the host's elapsed time, from which its true beginning
follows once the clock is right. It never moves back past the last outcome that the host held then.
A list has no end unless `--to` gives one, and says so if its host's clock has not reached rounds that it should hold.

**Tests.** `TestCursorThatBeganOnAFastHostMissesNoRound`, `TestASlowClockDoesNotEndAListOfDecisions`.

**Cost.** A new follower on a host that is cut off also gets the rounds that were saved earlier in the cut.
