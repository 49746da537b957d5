# NG7: A shed that is named like a close is held back after a restart

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** The pattern for a close found "energize" in `de-energize`, before the rows were looked at.
- **Fix.** Only a name's first word can make it a close. See [NG2](NG2-close-named-like-a-shed-is-repeated.md).
- **Test.** `TestNoNameHoldsBackAShedThatTheFileShowsToBeOne`.
- **Cost.** None.
