# JC6: a stuck feeder leaves every list at the restore

State: fixed

Found by a model-run test of the console, in a browser.

- **Cause.** A failure was shown only while its order stood.
- **Fix.** The desk stores it until a trip has worked, or a dispatcher runs `qmesh acknowledge`. A crew's switching does not end it, since that says nothing of the trip's path.
  It is a reminder and no concern of the later order, so `shed` and `restore` keep their exit status. `feeders`, `status`, the console and the metrics all show it.
- **Cost.** Each dispatcher's host is acknowledged by itself. A step could carry that, but would need a quorum.
- **Tests.** `TestStuckFeederStaysInViewUntilATripHasWorked`, `TestFeedersNamesAStuckFeederAfterTheRestoreUntilItIsAcknowledged` and `TestConsoleKeepsAStuckFeederAfterTheRestore`.
