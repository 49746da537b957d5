# IF13: a sound restore logged that it was held back

State: fixed

Found by a model-run test with other people's devices.

- **How it showed.** It had waited for its shed's expiry, and logged an error just before it closed.
- **Cause.** Its time to close was counted from when the order came.
- **Fix.** That counts from the end of its wait, for the expiry or for the calm.
- **Test.** `TestRestoreThatHasWaitedForItsTurnLogsNoError`
