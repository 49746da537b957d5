# NA4: a register that read 0xFFFF swallowed orders

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** They were logged as confirmed.
- **Cause.** It passed for a larger amount.
- **Fix.** A device's word for no value is no amount.
- **Test.** `TestProposalOnlyRaisesALevelAboveItsReadBack`, `TestOperatorSetsALevelBothWaysAndLowersItOnce`, `TestRegisterThatReadsBeyondEveryStepSwallowsNoProposal`.
- **Cost.** None that is known.
