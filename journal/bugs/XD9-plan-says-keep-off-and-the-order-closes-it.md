# XD9: plan says keep off and the order closes it

State: open

Known issue (Dispatching): Plan says keep off and the order closes it.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Three feeders miss their close under lockouts. Clear those, and order 32 MW off
- **How it shows.** The plan says `keep off` for all three. The order closes them, 24 MW at once
- **What is right.** The plan is true, and stages hold
- **Cause, by reading.** desk/order.go `begin` lists failed closes as kept, plan.go `step` leaves them out of `Keep`, and `AwaitsRelease` closes on any new order
- **Tests.** None yet.
