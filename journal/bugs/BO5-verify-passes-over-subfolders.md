# BO5: `verify` passed over subfolders

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** An altered tally lay in one, and the verdict was "Genuine".
- **Cause.** Only the top of the folder was listed.
- **Fix.** Each folder below is checked as a whole of its own. The verdict counts the files that are hidden or not named `.json`, and so are not read.
- **Cost.** A damaged file or a report in a subfolder now fails the archive.
- **Tests.** `TestADamagedArchiveGivesTheTrueAnswerOrFails`.
