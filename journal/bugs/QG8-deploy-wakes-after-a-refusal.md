# QG8: `deploy.yml` still started the old voters of a forced handover, if one running host refused it

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** They were given the manifests that all had taken, and started. Six slots got two tallies.

**Cause.** The fix of [QC1](QC1-deploy-wakes-old-voters.md) held them back only in the first play.

**Fix.** Such a host stays stopped, and fails the run, unless it gets all manifests.

**Test.** `.ci/check-fleet`.

**Cost.** None.
