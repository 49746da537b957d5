# XU12: playbook reports a build that does not run

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** After any switch, roll out a fix as docs/fleet.md says: change `qmesh_package`, and run `enrol.yml`
- **How it shows.** It restarts each host, and exits 0. **Every host still runs the old build,** and `status` says nothing
- **What is right.** The new build runs, or the playbook fails
- **Cause.** Only the launcher is replaced, which starts the manifest's release. `roles/qmesh/tasks/ask.yml` compares only `MainPID`'s program
- **Fix.** `enrol.yml` fails, before it restarts anything, for a host that a manifest holds to another build. Where none does, a package that was only staged now counts as not in use, and is adopted.
- **Tests.** `.ci/check-fleet`. It fails without the fix.
