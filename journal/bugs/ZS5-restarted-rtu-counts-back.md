# ZS5: a restarted RTU counted back to a permit

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a restarted RTU counted back to a permit.
- **Cause.** The restart flag never reached the gateway.
- **Fix.** It counts as a move of every point.
- **Cost.** After an RTU restarts, its shed breakers are closed by hand.
- **Tests.** `TestWhateverHintsAtAMoveOrALockoutIsReported`. It fails without the fix.
