# XU13: changelogs steps start version 4 again

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** With the package and no Ansible: convert the gateway's file, stop all, install, start
- **How it shows.** `qmesh --version` says 5, and the services start version 4. **The gateway ends each second** with "unknown key breaker"
- **What is right.** The new release runs
- **Cause.** `packaging/preinst` and `postinst` keep version 4 in `/usr/lib/qmesh/start`. Only the role relinks the host, and these steps name no such command
- **Fix.** The changelog's steps were the fault. They and the manual now name the command.
- **Tests.** `.ci/check-package` runs it.
