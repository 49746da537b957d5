# NG4: A partial restore stops the read-back of feeders that are still shed

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `plan.go` drops the claims of all outputs, also of those that the restore does not undo. No fix was tried.

**Test.** `partial-restore-ends-the-watch.py`, an expected failure.
