# SB6: on a question of amounts, a proposal closed an operator's shed by its close coil

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** An operator's 30 tripped a feeder, and the gateways' -30 closed it, with no alarm.

**Cause.** The fix of [RB2](RB2-first-stage-that-closes-is-barred.md) took every amount for a stage of the same action.

**Fix.** Only an amount on the same side of `otherwise` is one.

**Test.** `TestNoProposalClosesAnOperatorsShedByAnotherCoil`. Permits have replaced the guessed links between coils.

**Cost.** As for [RB4](RB4-transfer-closes-an-operators-shed.md).
