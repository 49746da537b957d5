# QG7: `enrol.yml` let a culprit overwrite the office's proof against it

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** After the run, `draft` rotated the convicted key.

**Cause.** The playbook fetched a host's own proofs to the name that the guide gives for a proof against it.

**Fix.** It fetches them to `NAME.held.json`.

**Test.** `.ci/check-fleet`.

**Cost.** None.
