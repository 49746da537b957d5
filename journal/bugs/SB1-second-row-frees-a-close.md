# SB1: gateways closed an operator's shed by its close coil, if the trip coil had a second row

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** Both coils had `confirm = "none"`. A second option that trips, a release of the trip coil, or a restoring question let the proposal through, with no alarm.

**Cause.** The fix of [RB4](RB4-transfer-closes-an-operators-shed.md) took any other row on the shed's equipment for its close.

**Fix.** Only a row that visibly undoes the shed shows that another close is for other equipment. An operator's close by any coil that was held back ends the hold.

**Test.** `TestNoProposalClosesAnOperatorsShedByAnotherCoil`. Permits have replaced the guessed links between coils.

**Cost.** As for RB4.
