# NG5: After an upgrade in the middle of a sag, the deeper shed is never proposed

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `carryover.go` drops the stored level, so an earlier event and the present one become one. No fix was tried.

It has no test yet, since that needs an earlier release's build.
