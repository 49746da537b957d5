# XU14: staged package kills the old gateway every 30 s

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The package is staged on a machine of version 4. Before the restart, or after it is called off, the gateway starts once more
- **How it shows.** systemd kills it every 30 s
- **What is right.** It runs on
- **Cause.** The new `qmesh-gateway@.service` has `WatchdogSec=30`, and starts version 4's gateway, which feeds none
- **Fix.** The unit turns the watchdog off for a program that does not know of one.
- **Tests.** `.ci/check-package`.
