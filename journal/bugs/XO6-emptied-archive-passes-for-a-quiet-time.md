# XO6: an emptied archive passed for a quiet time

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `decisions` listed nothing, and exited with 0.
- **Cause.** Only outcomes showed that there should be an index.
- **Fix.** The format of a file's own manifests shows it too. A network that began in format 1 or 2 has older ones to offer. Stripped to those, its files are byte for byte the true archive of a quiet network that never upgraded, which must pass. So `verify`, `decisions` and `incident` all say that nothing vouches for an archive with no signed index.
- **Cost.** None that is known.
- **Tests.** `TestNoAddedOrMissingFileChoosesAWeakerCheckOfAnArchive`. The case `emptied-archive-passes-for-a-quiet-time` passes.
