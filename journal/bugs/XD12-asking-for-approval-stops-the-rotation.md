# XD12: asking for approval stops the rotation

State: open

Known issue (Dispatching): Asking for approval stops the rotation.

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. The chief has 10 MW rotating. A dispatcher with 10 MW alone asks for 30
- **How it shows.** Nothing rotates any more
- **What is right.** "The last order goes on meanwhile"
- **Cause, by reading.** desk/approval.go `ask` makes the asker the proposer, so its host leads with its own limit
- **Tests.** None yet.
