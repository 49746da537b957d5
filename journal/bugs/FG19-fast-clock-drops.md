# FG19: a clock that was ahead for a moment dropped an order, or held back all new ones

State: fixed

- **Found by** a model-run test with wrong clocks.
- **How it showed.** No command and no alarm followed a jump of 2 h.
- **Cause.** A date that had passed released the output and closed the order, on disk. A restore was dated by the same clock.
- **Fix.** A date ends an order only while it has passed: see [FG18](FG18-slow-clock-revives.md). The start is dated anew each time, from the present less the time elapsed.
- **Test.** `TestClockThatIsAheadForAMomentLosesNoOrder`, `TestNoOldOrderPassesForANewOne`.
- **Cost.** An order that seems expired is kept until its time has elapsed.
