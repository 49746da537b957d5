# LO6: `deploy.yml` restarted the branch that was being left

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** The runbook stops the other branch's hosts before it publishes their end. The playbook started them again, and they saved tallies after that end.
- **Cause.** `wake.yml` left a host stopped only if it had missed a forced handover or its revocation.
- **Fix.** It also does if the host's manifest has another hash than the office's, under the last number that both have.
- **Test.** The step before the last of `.ci/check-fleet`.
