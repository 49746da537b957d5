# CO1: withdrawing one manifest forgot another with its number

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** An office from a backup still listed a withdrawn manifest 2. With `--withdrawn` for that, the key signed a rival of the published one.
- **Cause.** The office's list and the key's are joined. Only the first rival was checked, and all were deleted.
- **Fix.** Each rival with the lowest number must be named.
- **Cost.** None that is known.
- **Tests.** `TestWithdrawingOneOfTwoRivalsForgetsNeither`.
