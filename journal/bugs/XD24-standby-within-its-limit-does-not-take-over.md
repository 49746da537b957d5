# XD24: standby within its limit does not take over

State: open

Known issue (Dispatching): Standby within its limit does not take over.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The standby has the same limit and groups, and a longer shortest rotation. The leader dies
- **How it shows.** After 85 s nobody leads. The standby shows "rotating", and exits 0
- **What is right.** It goes on, or says so
- **Cause, by reading.** step/check.go `Covers` also asks for the rotation. `concerns` says nothing of an order with no leader
- **Tests.** None yet.
