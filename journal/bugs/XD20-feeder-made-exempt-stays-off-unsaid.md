# XD20: feeder made exempt stays off unsaid

State: open

Known issue (Dispatching): Feeder made exempt stays off unsaid.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Make a shed feeder exempt, with no other spare. Order again
- **How it shows.** It stays off, the new plan keeps it off, and `feeders` exits 0
- **What is right.** It is closed, or named
- **Cause, by reading.** desk/plan.go `next` frees it only out of a surplus, and `concerns` says nothing
- **Tests.** None yet.
