# XD28: outstation gives made up megawatts as good

State: open

Known issue (Dispatching): Outstation gives made up megawatts as good.

Found by a model-run test of version 5, on real hosts.

- **Steps.** End the quorum, and open a feeder
- **How it shows.** Its MW stay good: first the old 2, and then the table's 6
- **What is right.** Lost
- **Cause, by reading.** centre/points.go `show` sets a feeder's MW without `ifSure`
- **Tests.** None yet.
