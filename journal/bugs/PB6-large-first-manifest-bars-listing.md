# PB6: a full-size network that version 1 set up could not list its archive

State: fixed

Found by a model-run test of upgrades. `decisions --archive` exited with 2, and the first `archive` called its own file unsound.

**Cause.** A file's excerpt leaves out a first manifest of over 384 KiB. Both commands judged the excerpt by itself.

**Fix.** `decisions` goes by the export in the archive's indexes, and `archive` by its host's manifests.

**Test.** `TestArchiveOfANetworkWithALargeFirstManifestOfVersionOneIsListed`.

**Cost.** None.
