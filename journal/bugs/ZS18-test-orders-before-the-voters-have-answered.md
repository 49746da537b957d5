# ZS18: a test gave its order before the voters had answered the desk

State: fixed

Found by a full run of CI.

- **How it showed.** `TestStandDownStopsARotationAndShowsOnEveryScreenUntilItsGiverResumes` gave up on its first order, once.
- **Cause.** Its control room was called ready once the gateway had reported. The order then rightly ended with `NOT KNOWN`, and no repeat could plan to open a feeder that was off already.
- **Fix.** The control room also waits until the screen is sure. No demand has changed, and no test forces that race.
