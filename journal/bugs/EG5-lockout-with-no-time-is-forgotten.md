# EG5: an MQTT lockout with no usable time was forgotten

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** While a restore waited, the lockout said `{"v":1,"t":null}` for 3 s. The restore then closed.
- **Cause.** A message that was no reading left no hint either.
- **Fix.** Its value counts as one with a flag against it does.
- **Test.** `TestValueWithNoUsableTimeStillShowsThatALockoutWasSet`.
