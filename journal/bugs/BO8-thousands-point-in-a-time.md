# BO8: `1.800` seconds were read as 1.8

State: fixed

Found by a model-run test of the office's sheets.

- **How it showed.** A shortest rotation of half an hour became 1.8 s.
- **Cause.** Only columns of power were checked for a point that separates thousands.
- **Fix.** Such a time is refused in the sheets of feeders and dispatchers. A decimal comma in any column now casts doubt on such a point, and only a number of the same column clears it.
- **Cost.** None that is known.
- **Tests.** `TestNoRowColumnOrUnitIsLostInSilence`.
