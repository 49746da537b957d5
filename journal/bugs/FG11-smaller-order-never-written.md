# FG11: after an RTU lost its set point, smaller orders were never written

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** Nine orders for 30 left a register at 0 that had held 60.
- **Cause.** The earlier state was kept for any smaller follow-up.
- **Fix.** The larger order is kept only until it has taken. The smaller one is then read first, and written if the output has less.
- **Test.** `TestProposalOnlyRaisesALevelAboveItsReadBack`, `TestOperatorSetsALevelBothWaysAndLowersItOnce`, `TestRegisterThatReadsBeyondEveryStepSwallowsNoProposal`.
- **Cost.** One read before the smaller order is written.
