# QG5: `deploy.yml` still started a stolen host, if a manifest before its revocation was refused

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts. See [QG8](QG8-deploy-wakes-after-a-refusal.md) for the cause, the fix, the test and the cost.
