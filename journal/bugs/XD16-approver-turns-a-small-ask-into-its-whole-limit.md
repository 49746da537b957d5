# XD16: approver turns a small ask into its whole limit

State: open

Known issue (Dispatching): Approver turns a small ask into its whole limit.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Each may order 6 MW alone. One asks for 7. The other puts the approving step with `qmesh propose`
- **How it shows.** 60 MW trip
- **What is right.** At most the 18 MW of the plan
- **Cause, by reading.** step/approval.go `checkApproval` does not bound `approved_kw`
- **Tests.** None yet.
