# GT3: a permit with no count outlasted a pause just after a restart

State: fixed

Found by a model-run reading of [the guards](../guards.md), and shown in the pure core.

- **How it showed.** A permit was carried over a restart that adds guards. The next look came 11 s later, with fresh readings, and kept it. A crew may have switched meanwhile.
- **Cause.** The time was checked only by a look that still lacked readings.
- **Fix.** Every look checks it, by the clock that counts a suspension.
- **Tests.** `TestCarriedPermitEndsIfItsFirstReadingsComeAfterAPause`.
