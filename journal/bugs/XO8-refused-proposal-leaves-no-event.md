# XO8: a refused proposal left no event

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** Four calls got `permission_denied`, and none was logged.
- **Cause.** Only the check at the door logged. Two services admit every role there, and refuse later.
- **Fix.** Each call of theirs that ends so is logged, in a session too.
- **Cost.** None that is known.
- **Tests.** `TestEachCallThatIsDeniedLeavesOneEvent`.
