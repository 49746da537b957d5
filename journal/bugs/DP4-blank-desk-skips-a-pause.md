# DP4: a desk that had lost its memory skipped a pause between stages

State: fixed

Found by `TestDrawnShiftsShedWhatWasOrderedAndShowWhatIsOff`, in 2 of its first 1,000 seeds.

- **How it showed.** In a restore, a dispatcher's host started without its folder. 17 MW came back within 19 s, under stages of 10 MW every 30 s.
- **Cause.** A release delayed the next stage only if this desk had seen the feeder off.
- **Fix.** The desk also goes by the saved steps that have released something.
- **A failed attempt.** It first went by its record of turns, seen off or not. That has no turn whose step today's table forbids, and misdates old releases.
- **Tests.** `TestDeskThatHasLostItsMemorySkipsNoPause`.
