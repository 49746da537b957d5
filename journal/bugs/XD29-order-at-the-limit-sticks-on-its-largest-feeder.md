# XD29: order at the limit sticks on its largest feeder

State: open

Known issue (Dispatching): Order at the limit sticks on its largest feeder.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. The example's limit of 12.5 MW, feeders of 6.5 and 7.25, and 12 MW in rotation
- **How it shows.** The 7.25 MW feeder is not relieved in five turns, though four wait
- **What is right.** It rotates, as the plan says
- **Cause, by reading.** desk/plan.go `makeRoom` wants a relief that is at least as large
- **Tests.** None yet.
