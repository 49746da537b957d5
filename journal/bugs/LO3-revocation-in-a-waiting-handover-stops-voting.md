# LO3: a revocation in a waiting handover stopped the voting, unrefused

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** One of five old voters was down, and another was revoked. They could never hand over.
- **Cause.** Only the newest electorate was looked at, and not the one in office.
- **Fix.** `draft` and `suspects` take the waiting handovers from the host's export. Each electorate that has yet to hand over must keep a quorum.
- **Test.** `TestRevocationThatLeavesTheVotersInOfficeNoQuorumStopsTheVoting`
