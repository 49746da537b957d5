# XO6: an emptied archive passed for a quiet time

State: partly fixed

Known issue (Reading history): In a network that began before version 3, an archive that is stripped of its indexes, outcomes and later manifests may pass for an old, quiet one, unless `verify` is given `--through`.

Found by a model-run test of evidence and watching.

- **How it showed.** `decisions` listed nothing, and exited with 0.
- **Cause.** Only outcomes showed that there should be an index.
- **Fix.** The format of a file's own manifests shows it too. A network that began in format 1 or 2 has older ones to offer; `verify` then says that nothing vouches.
- **Cost.** None that is known.
- **Tests.** `TestNoAddedOrMissingFileChoosesAWeakerCheckOfAnArchive`. The case `emptied-archive-passes-for-a-quiet-time` passes.
