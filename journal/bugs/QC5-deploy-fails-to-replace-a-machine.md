# QC5: `deploy.yml` did not start a new machine when the same manifest retired another

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The retired host halted as soon as a neighbour brought it the manifest. The new one got only the manifest before, and every later run failed for the old one.

**Cause.** The playbook took any failure of `publish` for a refusal.

**Fix.** It asks a host's newest manifest whether the host is out of the mesh. Such a host's silence is no refusal, and it is neither started nor checked.

**Test.** `.ci/check-fleet`.

**Cost.** One more command on each host.
