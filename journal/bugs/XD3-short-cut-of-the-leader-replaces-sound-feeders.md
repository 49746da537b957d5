# XD3: short cut of the leader replaces sound feeders

State: open

Known issue (Dispatching): Short cut of the leader replaces sound feeders.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The same, with feeders to spare
- **How it shows.** Four more trip, and 42 to 48 MW are off
- **What is right.** Nothing moves
- **Cause, by reading.** As XD2
- **Tests.** None yet.
