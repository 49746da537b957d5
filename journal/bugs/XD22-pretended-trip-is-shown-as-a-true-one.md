# XD22: pretended trip is shown as a true one

State: open

Known issue (Dispatching): Pretended trip is shown as a true one.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A pilot in which some gateways switch. A sag
- **How it shows.** A watching gateway's closed breaker reads `out`, and SCADA gets "open, 0 MW" as good
- **What is right.** Closed, or marked
- **Cause, by reading.** desk/feeders.go `judge` and centre/points.go `closed` know only the whole view's `WatchOnly`
- **Tests.** None yet.
