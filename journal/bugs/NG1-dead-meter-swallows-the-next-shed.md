# NG1: With a dead meter, the next sag's shed is never sent

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** No event ends without a reading (`events.go`), so the new order counts as a follow-up, and inherits the progress of the last. No fix was tried.

**Test.** `dead-meter-swallows-the-next-shed.py`, an expected failure.
