# BG5: a gap in the meter erased a whole calm

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** After 30 s of calm the meter was unread for 4 s. In the sag that followed, the reserve was not closed.
- **Cause.** Only the calm just before a sag counted. Version 5 did not have this fault.
- **Fix.** The meter remembers the end of its last whole calm.
- **Tests.** `TestGapInTheMeterTakesNothingFromAWholeCalmBeforeIt`. The case on real hosts passes.
