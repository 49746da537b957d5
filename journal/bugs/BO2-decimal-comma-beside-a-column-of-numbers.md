# BO2: `1,8` still shed the hospital

State: fixed

Found by a model-run test of the office's sheets.

- **How it showed.** With a column of numbers after the load, or a note in one other row, the exemption slid into the next column.
- **Cause.** The row was compared only with the widest of those that could not be split themselves.
- **Fix.** A row that could be split is refused if any other is shorter. A mark beside an unmarked `Exempt` or `Under-frequency` is refused too, which also catches a row with a cell too few.
- **Cost.** Some sound sheets whose rows differ in length must be filled out with commas.
- **Tests.** `TestNoRowColumnOrUnitIsLostInSilence`.
