# EW3: a revocation was drafted behind a refused change of voters

State: fixed

Found by a model-run test of the fix of [SA1](SA1-refused-manifest-holds-up-a-revocation.md).

- **How it showed.** `draft --revoke` asked a host, and passed. The signed revocation was held up.
- **Cause.** It looked only for the manifests that `--anyway` cannot get past.
- **Fix.** The host that is asked must have all of the office's manifests.
- **Cost.** Harmless ones must be published first too.
- **Tests.** `TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse`.
