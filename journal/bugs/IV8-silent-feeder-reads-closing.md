# IV8: a silent feeder read "closing" in a stand-down

State: fixed

Found by a model-run test of the console.

- **How it showed.** It did so for a minute after the host had restarted.
- **Cause.** Any released feeder that was not heard yet was called closing.
- **Fix.** Only while its release is in force, and not in a stand-down.
- **Test.** `TestSilentFeederOfAnExpiredReleaseIsNotCalledClosingAfterARestart`.
