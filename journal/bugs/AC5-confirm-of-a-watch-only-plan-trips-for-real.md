# AC5: confirm of a watch only plan trips for real

State: open

Known issue (Dispatching): Confirm of a watch only plan trips for real.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The plan says that nothing will be switched. A gateway goes live. The digest is confirmed
- **How it shows.** A breaker truly trips
- **What is right.** A new plan, and no order
- **Cause, by reading.** desk/order.go `digest` leaves out `drill`
- **Tests.** None yet.
