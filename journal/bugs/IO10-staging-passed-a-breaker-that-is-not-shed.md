# IO10: staging passed a breaker that would no longer be shed

State: fixed

Found by a model-run test of the upgrade, on real hosts.

- **How it showed.** One coil both tripped and closed a breaker, which version 6 sheds. `convert --in-place` exited with 0 and said "this release will shed". The next sag left the breaker closed.
- **Cause.** The file's flaw was listed among those that hold back closes, and not among those that hold back a shed.
- **Fix.** It is in both, so `convert` changes nothing and exits with 1.
- **Test.** `TestCoilThatTripsAndClosesStopsTheStaging`. It replaces a test that demanded the bug.
- **Cost.** Such a machine is not staged until the breaker has two commands, or has left the file.
