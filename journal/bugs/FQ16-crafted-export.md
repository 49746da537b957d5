# FQ16: a crafted export tied up `qmesh verify`

State: fixed

Found by a model-run test with liars. The reader kept large manifests as differences before any signature was checked, and rebuilt the base for each. A few small differences made that base 64 MB.

**Fix.** It compacts a manifest only while all before it came whole, and are at most four times its size. That is the case which the first release wrote. `TestCraftedManifestsCostNoMoreThanTheirBytes` shows it.
