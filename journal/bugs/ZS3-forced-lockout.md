# ZS3: clearing a forced lockout closed a breaker

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, clearing a forced lockout closed a breaker.
- **Cause.** The driver dropped flagged values.
- **Fix.** A flagged 1 counts as set.
- **Cost.** None known.
- **Tests.** `TestWhateverHintsAtAMoveOrALockoutIsReported`. It passed without the fix, since an event gave the hint too. Its case with no event fails.
