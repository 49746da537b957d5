# JX3: "Usual MW (winter)" was said to lack a unit

State: fixed

Found by a model-run test of version 6.

- **Cause.** Whatever stood in brackets was taken for the unit.
- **Fix.** In a column of figures, words such as a season, a year or "peak" are passed over. Any other is named as the cause.
- **Rejected.** To pass over all that is no unit. "(x10)" and "(thousands)" change what the cells mean.
- **Tests.** `TestRemarkBesideAUnitGivesTheSameTableOrIsNamedAsTheCause`.
