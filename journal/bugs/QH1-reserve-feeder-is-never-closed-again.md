# QH1: after an operator had opened a reserve feeder, gateways never closed it again

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** Their proposal in each later sag was held back. Version 3 obeyed it.

**Cause.** The fix of [NA10](NA10-any-proposer-is-an-operator.md) took any opening by hand for a shed.

**Fix.** On a question with `reserve = true`, an opening by hand holds no proposal back.

**Test.** `TestReserveFeederIsClosedOnceInAnEventWithNoPermit`, `TestCloseWaitsForItsDeviceItsDiskItsPositionAndTheAuthorities`.

**Cost.** A file of version 3 needs that key. Without it the close is held back, and pages.

**Failed attempt.** To guess it from the order before the opening. That caused [RB1](RB1-gateways-undo-an-operators-open.md) and [RB3](RB3-reserve-is-barred-again.md).
