# FH17: with a period over a minute, each poll repeated the motion and its failure

State: fixed

Found by a model-run test of rounds: 30 polls gave one failure 20 times.

**Cause.** A cursor's marks name the slot after the last event. One more than a minute ahead was put down to a jump of the clock, and under a long period the next slot always is.

**Fix.** The horizon is one slot further on.

**Test.** `TestCursorGivesNoticesOnceUnderALongPeriod`.

**Cost.** None.
