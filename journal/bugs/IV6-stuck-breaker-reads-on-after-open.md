# IV6: a breaker that stuck under `qmesh open` read as on

State: fixed

Found by a model-run test of the console.

- **How it showed.** Its row spoke of an operator's shed.
- **Cause.** Only a step's trip could fail.
- **Fix.** It reads "failed to open", and is remembered until a trip of either kind works. So is one that sticks in a stand-down.
- **Test.** `TestTripByNameThatFailsIsRememberedUntilOneWorks`.
