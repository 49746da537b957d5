# XO6: an emptied archive passed for a quiet time

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `decisions` listed nothing, and exited with 0.
- **Cause.** Only outcomes showed that there should be an index.
- **Fix.** The format of a file's own manifests shows it too. That left networks which began in format 1 or 2, where at first there was only a remark. Now an archive with neither an index nor an outcome lacks an index. With no index, a list between dates lacks all after the last outcome, since only a later motion names a round. What nothing can vouch for is such an archive's end: `verify` says so, and fails with `--through`.
- **Cost.** A true archive of the first two releases that holds no round at all gives status 3, until `qmesh archive` runs on it.
- **Tests.** `TestNoAddedOrMissingFileChoosesAWeakerCheckOfAnArchive`, `TestEmptiedArchiveOfAnEarlierReleasePassesForNoQuietTime`.
