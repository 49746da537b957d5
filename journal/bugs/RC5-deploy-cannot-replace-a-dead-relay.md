# RC5: `deploy.yml` could never replace a dead relay, if Ansible reached the site behind it

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md) brought it in.

**Cause.** New hosts got only the manifests that every running host had taken. The host behind the dead relay was cut off, so it refused the one that named the new relay.

**Fix.** They get those that over half of the running hosts have taken. Their neighbours still check a manifest that they lack.

**Test.** The step of `.ci/check-fleet` with the dead relay.

**Cost.** The first run still fails for the host that refused, though that host then gets the manifest from the new relay.
