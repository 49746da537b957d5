# XG21: a shed just after a restore left a level at 0

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The level reported every 5 s, and the shed came between the restore's write and the next report.
- **Cause.** The old reading of 30 showed the shed as done.
- **Fix.** [The rule for readings](../closes.md#when-an-order-is-done).
- **Cost.** None.
- **Tests.** `TestShedThatComesBeforeALevelHasReportedItsRestoreIsWritten`. The case `shed-just-after-a-restore-leaves-a-level-at-0` passes.
