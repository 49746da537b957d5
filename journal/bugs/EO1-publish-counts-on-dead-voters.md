# EO1: `publish` took an electorate whose running voters were no quorum

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** Two of seven voters were down, and a manifest took the votes of two others. `publish` exited with 0, and the handover waited.
- **Cause.** Only voters that joined had to be running. Quarantined voters counted too, among the old and the new.
- **Fix.** No voter counts that is out of reach or quarantined.
- **Cost.** Such a change needs `--anyway`.
- **Tests.** `TestNoElectorateIsTakenWhoseQuorumNeedsVotersThatCannotVote`.
