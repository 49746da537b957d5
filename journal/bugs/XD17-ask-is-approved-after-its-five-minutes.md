# XD17: an ask could be approved after its five minutes

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The approver repeats an ask with `qmesh propose`, and approves it after 320 s.
- **How it showed.** 30 MW trip, when `approve` says that nobody asks.
- **Cause.** Only the desk looked at its age.
- **Fix.** Voters do too.
- **Tests.** `TestApprovalIsNeitherLargerNorLaterThanItsAskAllows`.
