# XD17: ask is approved after its five minutes

State: open

Known issue (Dispatching): Ask is approved after its five minutes.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The approver repeats an ask with `qmesh propose`, and approves it after 320 s
- **How it shows.** 30 MW trip, when `approve` says that nobody asks
- **What is right.** Voters hold it
- **Cause, by reading.** `checkApproval` does not look at the ask's age
- **Tests.** None yet.
