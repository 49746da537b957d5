# LT3: a whole archive is called incomplete if a manifest in between is left out

State: open

Known issue (other): If an archive's signer has since got a new key, `verify --manifest NEWEST` calls its last slots missing unless it is given the manifests in between too. It says so.

Found by a model-run test of the fixes, on real hosts. It is a cost of the fix of LO2.

- **Cause.** Without those files nothing dates the end of the key, so `archiveindex.issuedBy` takes the last date that it has.
- **Done.** The message and the manual name the way forward.
- **Not tried.** To give the verdict "cannot judge", and name the manifest that is lacking. It has no expected failure yet.
