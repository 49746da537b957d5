# LN10: an opening long after a close was blamed on protection

State: fixed

Found by [the drawn nights](../switching-nights.md), in 4 of 600, before its cause was released.

- **How it showed.** `qmesh close` closed a tie, and SCADA opened it 104 s later. The screen said "open again soon after its close" for good, and `acknowledge` did not end that.
- **Cause.** A gateway reported that a breaker had come back whenever it had moved since its last close.
- **Fix.** One that was seen closed, and opens over 10 s after the close, has not come back.
- **Test.** `TestBreakerHasComeBackOnlyIfItOpensSoonAfterItsClose`.
- **Wrong guess.** It was first taken for the rule on openings during the stages of a restore.
