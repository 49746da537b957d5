# NG8: An old missed amount pages falsely in a later event

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `wanted.go` takes any earlier claim for one that was passed, also of an event that is over. No fix was tried.

**Test.** `old-missed-amount-pages-later-events.py`, an expected failure.
