# ID5: sparing a feeder that could not close shed one too many

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** `shed 12 --except` a feeder that was off and locked out planned 12 MW, and left 18 off.
- **Cause.** A spared feeder never counted.
- **Fix.** It counts unless it can come back. The plan keeps it, and names the cause.
- **Test.** `TestSparedFeederThatCannotCloseCountsAsOff`.
