# LT3: a whole archive is called incomplete if a manifest in between is left out

State: fixed

Found by a model-run test of the fixes, on real hosts. It was a cost of the fix of LO2.

- **How it showed.** An archive's signer had since got a new key. `verify --manifest NEWEST` called its last slots missing, with status 3, unless it was given the manifests in between too.
- **Cause.** Without those files nothing dates the end of the key, so `archiveindex.issuedBy` takes the last date that it has.
- **Fix.** If a late date would leave the archive whole, the verdict is "cannot judge", with status 2, and names the manifest to give. It cannot be "whole": an old key's forgery looks the same.
- **Test.** `TestArchiveIsNotJudgedWithoutTheManifestThatReplacedItsSignersKey`.
