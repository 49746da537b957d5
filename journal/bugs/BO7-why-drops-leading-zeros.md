# BO7: `why` and `export` of `feeder/007` gave the round of `feeder/7`

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** The other round had the opposite winner, and `verify --allows` passed.
- **Cause.** The fix of XO16 rebuilt the id from a number.
- **Fix.** Digits that begin with 0 are never taken for a slot.
- **Cost.** A slot cannot be written with zeros in front.
- **Tests.** `TestSplittingARoundLosesNoDigitOfAnID`.
