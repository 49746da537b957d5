# EO7: the manual's install during a recovery could not read the manifests

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** `runuser -u qmesh -- qmesh manifest install` said "permission denied".
- **Cause.** Others may not read the office's manifests, and root's copy keeps that.
- **Fix.** The manual's command first gives the copy to that user. Manifests name every host and link, so they stay closed to the rest.
- **Cost.** None.
- **Tests.** `TestManualsInstallDuringARecoveryCanReadRootsCopy`, which needs root.
