# AC16: an older shed's alarm made a sound trip a failure

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** SCADA recloses a feeder after an automatic shed, so it pages mismatched. An order of 6 MW names it, and its breaker takes 0.9 s.
- **How it showed.** It is called failed at once, and a second feeder trips.
- **Cause.** The desk took any alarm for the step's.
- **Fix.** `mismatched` counts only once the step's own trip is done.
- **Tests.** `TestTripIsNotCalledFailedWhileItWaitsOrForAnOlderAlarm`. The case was not run again on real hosts.
