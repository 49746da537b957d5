# XD30: rotation closes first though the plan does not say so

State: open

Known issue (Dispatching): Rotation closes first though the plan does not say so.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. Limit 30 MW. One feeder of 18 is off, and the others carry 6
- **How it shows.** It closes with 12 MW off in its place. The plan had no note
- **What is right.** The plan says so
- **Cause, by reading.** desk/order.go `warnings` tests each waiting feeder alone
- **Tests.** None yet.
