# RC8: a manifest that met a full disk got no file, and `qmesh log` called the sound log damaged

State: fixed

Found by a model-run test of failing disks, on real hosts. Version 3 has it too.

**Cause.** The host tried to write the file once, and then not before its next start or manifest.

**Fix.** It tries every 2 s.

**Test.** `TestManifestThatMetAFailingDiskGetsItsFileLater`.

**Cost.** None.
