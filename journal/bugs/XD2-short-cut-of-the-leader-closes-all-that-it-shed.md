# XD2: short cut of the leader closes all that it shed

State: open

Known issue (Dispatching): Short cut of the leader closes all that it shed.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Shed 24 MW, with no feeder spare. Cut the leader off for 12 s, from between the trip and its report
- **How it shows.** All 24 MW close unstaged once the links are back. 40 s later nothing is off. Cuts of 9.5 to 25 s did the same
- **What is right.** They stay off
- **Cause, by reading.** desk/reports.go `seenClosed` calls a feeder failed from an old report. post.go `advance` plans while cut off, and `propose` retries that step for 30 s without planning again
- **Tests.** None yet.
