# XD15: approved order passes the askers limit

State: open

Known issue (Dispatching): Approved order passes the askers limit.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A dispatcher with a limit of 20 MW asks for 18 in rotation. A chief that needs no approver approves
- **How it shows.** The asker is told "up to 20 MW". The approval covers 100, and 36 are off
- **What is right.** What the asker was told
- **Cause, by reading.** step/check.go `LimitKW` takes the larger of the approval and the approver's `AloneKW`
- **Tests.** None yet.
