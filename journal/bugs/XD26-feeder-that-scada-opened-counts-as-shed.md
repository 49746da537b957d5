# XD26: feeder that scada opened counts as shed

State: open

Known issue (Dispatching): Feeder that scada opened counts as shed.

Found by a model-run test of version 5, on real hosts.

- **Steps.** After a lapse, SCADA closes a shed feeder, and later opens it
- **How it shows.** It reads `off`, counts 6 MW, and is booked to the order
- **What is right.** `out`
- **Cause, by reading.** desk/reports.go `seenOpen` takes any opening of a `Held` turn for the order's
- **Tests.** None yet.
