# FO2: a failed upgrade that was run again stopped another host

State: fixed

Found by a model-run test of the package and the playbooks, on machines with a real systemd. The second run passed over the host that had not come back, and voting ended.

**Cause.** Only running hosts with another build were upgraded and waited for.

**Fix.** The office gets a file for each host before that is stopped, and loses it when the host can vote. Such hosts go first, with any that run and give no status, and no other is stopped meanwhile. A note on the host alone would not be seen under `--limit`, or once its machine is dead.

**Test.** `.ci/check-fleet`.

**Cost.** A host that stays down stops the upgrade of the others.
