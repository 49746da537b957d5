# ZF1: 5.000 kW was read as 5 kW

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** An order of 10 MW opened 75 MW.
- **Cause.** A point was doubted only beside a decimal comma.
- **Fix.** Such a number is refused in kW or kbit, and in any unit unless commas separate the cells or another number shows a decimal point. The inventory is checked too.
- **Cost.** Such a sheet must be edited before the next draft.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `thousands-point-sheds-the-whole-grid` passes.
