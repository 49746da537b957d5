# NG7: A shed that is named like a close is held back after a restart

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `effect.go` finds "energize" in `de-energize`, before it looks at the rows. No fix was tried.

**Test.** `shed-named-like-a-close-is-held.py`, an expected failure.
