# ZF10: two numbers in a cell were joined

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** 5 and 7 became 57 MW.
- **Cause.** All white space was dropped.
- **Fix.** Only groups of three are joined. A footnote's mark is refused too.
- **Cost.** Such a sheet must be edited before the next draft.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `two-numbers-in-a-cell-become-one` passes.
