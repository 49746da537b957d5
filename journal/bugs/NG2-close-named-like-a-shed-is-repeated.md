# NG2: A close that is named like a shed is repeated after a restore of the state

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `effect.go` takes any name with shed, trip or open in it for a shed, before it looks at the rows. No fix was tried.

**Test.** `close-named-like-a-shed-is-repeated.py`, an expected failure.
