# QC8: `deploy.yml` started the stolen host that it was about to revoke

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The operator had stopped the host. The playbook started it on the old manifest, and a message that it had queued was delivered.

See [QC1](QC1-deploy-wakes-old-voters.md) for the cause, the fix, the test and the cost.
