# ZF2: a column with no heading was dropped

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** An order opened feeders that were kept for under-frequency.
- **Cause.** Only headed columns were judged.
- **Fix.** Every sheet refuses a cell with no heading, but for a first column that counts the rows.
- **Cost.** Such a sheet must be edited before the next draft.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `merged-heading-is-dropped-in-silence` passes.
