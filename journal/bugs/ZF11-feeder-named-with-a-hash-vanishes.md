# ZF11: a feeder was taken for a comment

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** A sag did not shed it.
- **Cause.** Any row that began with `# ` was a comment.
- **Fix.** The sheets of feeders and dispatchers refuse such a row. The inventory and a headed topology refuse a numbered name, and name the other rows that are commented out.
- **Cost.** A feeder cannot be commented out.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `feeder-named-with-a-hash-vanishes` passes.
