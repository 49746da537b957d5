# NG4: A partial restore stops the read-back of feeders that are still shed

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** That of [NG3](NG3-missed-restore-is-forgotten.md).
- **Fix.** The same.
- **Test.** `TestPartialRestoreEndsTheWatchOfNoOtherBreaker`.
- **Cost.** An output that an operator has shed, and no row restores, is `mismatched` if it is put back by hand within the hour, as in version 3.
