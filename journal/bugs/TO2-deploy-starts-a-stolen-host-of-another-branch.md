# TO2: `deploy.yml` started a revoked host that held another manifest of that number

State: fixed

Found by a model's reading of the playbooks, and shown on real hosts.

**Cause.** `wake.yml` looked for a revocation or a forced handover only in the manifests for which the host had no file.

**Fix.** It looks in each that the host does not hold byte for byte. The host stays stopped, and the run fails for it.

**Test.** The last step of `.ci/check-fleet`.

**Cost.** None.
