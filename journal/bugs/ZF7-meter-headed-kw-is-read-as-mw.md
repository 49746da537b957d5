# ZF7: the unit in a meter's heading was ignored

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** 10 MW went off, and were reported as 20.
- **Cause.** Brackets were cut from every heading, and few columns read them.
- **Fix.** The unit gives the scale. Any other bracket that could change a meaning is refused.
- **Cost.** Such a sheet must be edited before the next draft.
- **Tests.** `TestCellGivesWhatItsAuthorMeant`. The case `meter-headed-kw-is-read-as-mw` passes.
