# QC6: `deploy.yml` exited with 0 for an office that lacked the newest manifest

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The office had been restored from a backup. Its next draft would have begun a second branch.

**Cause.** The playbook wanted a host to hold at least the office's manifests.

**Fix.** It wants the same number, and says which side is behind.

**Test.** `.ci/check-fleet`.

**Cost.** None.
