# XO1: a stray file hid an archive from `verify`

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** An altered tally was called genuine.
- **Cause.** The name host.json chose an incident's check.
- **Fix.** A folder is an incident's only if it holds no other bundle. Its evidence is counted against its report.
- **Cost.** None that is known.
- **Tests.** `TestNoAddedOrMissingFileChoosesAWeakerCheckOfAnArchive`. The case `proof-filed-in-an-archive-blinds-verify` passes.
