# ZF3: a decimal comma slid an exemption into the notes

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** The hospital was shed.
- **Cause.** Empty surplus cells were allowed.
- **Fix.** They are refused unless all rows have them and no two cells could be one number. Where the header has room, a row that is one longer than the others, with digits where they have none, is refused.
- **Cost.** Such a sheet must be edited before the next draft.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `decimal-comma-sheds-the-hospital` passes.
