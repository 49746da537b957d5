# XD31: feeder closed as the manual says is tripped again

State: open

Known issue (Dispatching): Feeder closed as the manual says is tripped again.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A feeder is off for too long, with no other spare. Close it, as the manual says
- **How it shows.** The order trips it again after half a shortest rotation, and `feeders` exits 0
- **What is right.** It stays closed
- **Cause, by reading.** desk/plan.go `rested` takes it back into the line
- **Tests.** None yet.
