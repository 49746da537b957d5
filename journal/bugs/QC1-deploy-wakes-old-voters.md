# QC1: `deploy.yml` started the stopped old voters of a forced handover

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The operator had stopped them, as the manual says. The playbook started them on their old manifest, cut off from the new voters, and 24 slots got two tallies. Version 3's playbook installed first.

**Cause.** The fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md) started every stopped host before it looked at what that had missed.

**Fix.** A stopped host that has missed a forced handover, or its own revocation, is given the manifests before any start. A revoked one is not started.

**Test.** `.ci/check-fleet`.

**Cost.** Each stopped host is sent all manifests once more. If no host runs, such a manifest is installed with no check of who holds the history.
