# XD16: an approver could turn a small ask into its whole limit

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Each may order 6 MW alone. One asks for 7. The other puts the approving step with `qmesh propose`.
- **How it showed.** 60 MW trip.
- **Cause.** Voters put no bound on `approved_kw`.
- **Fix.** An ask carries the size that its asker was told, and voters hold a larger approval.
- **Tests.** `TestApprovalIsNeitherLargerNorLaterThanItsAskAllows`.
