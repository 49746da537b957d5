# NG3: A smaller shed clears the alarm of a missed restore

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `plan.go` counts an output as restored once that is ordered, and the next shed drops its claim. No fix was tried.

**Test.** `missed-restore-is-forgotten.py`, an expected failure.
