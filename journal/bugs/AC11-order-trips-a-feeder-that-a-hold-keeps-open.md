# AC11: order trips a feeder that a hold keeps open

State: open

Known issue (Dispatching): Order trips a feeder that a hold keeps open.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed by hand is undone from SCADA, so its hold stays. An order, and a restore
- **How it shows.** The order takes it with no note, and cannot close it. That is named
- **What is right.** Passed over, as with a lockout
- **Cause, by reading.** desk/feeders.go `unfit` ignores `Hold`
- **Tests.** None yet.
