# XD14: feeder off longest is tripped again at once

State: open

Known issue (Dispatching): Feeder off longest is tripped again at once.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A feeder fails to close for four turns. Close it from SCADA, as the manual says
- **How it shows.** It trips again within 2 s, after 80 s off, ahead of feeders with 16 s
- **What is right.** Those go first
- **Cause, by reading.** desk/desk.go `spent` and plan.go `rested` count to `Released`, and not to `On`
- **Tests.** None yet.
