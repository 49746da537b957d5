# ZF13: a negative scale was called no number

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** `draft` refused -1.
- **Cause.** No sign was read.
- **Fix.** The scale takes one.
- **Cost.** None that is known.
- **Tests.** `TestCellGivesWhatItsAuthorMeant`. The case `negative-meter-scale-is-called-no-number` passes.
