# KN11: a clock that was slewed hid steps from a desk, and a resume from a gateway

State: fixed

Found by a reading of the journal and the code.

- **How it showed.** This was the rest of [GA4](GA4-desk-misses-what-came-under-a-slow-clock.md).
- **Cause.** What was dated ahead was tried again only when the clock jumped.
- **Fix.** A desk says `NOT KNOWN` while it lacks the step that most gateways call the newest, and takes that once it has lapsed. A resume that names its stand-down is taken whatever its date.
- **Test.** `TestHostWhoseClockIsSlewedTakesTheStepsThatItHadPassedOver`, `TestReaderWhoseClockIsSlowTakesAResumeThatNamesItsStandDown`.
