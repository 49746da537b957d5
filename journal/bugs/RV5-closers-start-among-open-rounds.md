# RV5: busy hosts with punctual timers start closers among open rounds

State: open

Known issue (late): Hosts whose processors are full, but whose timers still ring on time, close an overdue slot while other rounds are running, which can make those late.

Found by a model-run review of the tests that version 7 had changed. Their hosts had been given 1 ms of overload.

**Cause.** Version 6 had a signal of its own for slow rounds on busy processors. Version 7 has one level of load, which also asks for late timers. Without those a closer yields for a sixth of the pace, and not for two thirds.

**Test.** `TestCloserOfATightMeshLetsTheOpenRoundsEndFirstThoughItsTimersArePunctual` is an expected failure, with four and with five voters.

**No fix was tried.** That level also puts floods off, so a change to it must be timed at full size.
