# XU14: staged package kills the old gateway every 30 s

State: open

Known issue (Recovering and upgrading): Staged package kills the old gateway every 30 s.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The package is staged on a machine of version 4. Before the restart, or after it is called off, the gateway starts once more
- **How it shows.** systemd kills it every 30 s
- **What is right.** It runs on
- **Cause, by reading.** The new `qmesh-gateway@.service` has `WatchdogSec=30`, and starts version 4's gateway, which feeds none
- **Tests.** None yet.
