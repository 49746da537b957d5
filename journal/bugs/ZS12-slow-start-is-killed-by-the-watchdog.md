# ZS12: slow start is killed by the watchdog

State: open

Known issue (Switching): Slow start is killed by the watchdog.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Under real systemd, a manifest names a release. The host takes 100 s to start, here by a pause
- **How it shows.** systemd aborts it after 89 s. A host that always needs so long would never start
- **What is right.** It starts, as with no release named
- **Cause, by reading.** `internal/daemon/launch/child.go`, `feedWatchdog`, sends `WATCHDOG=1` before any `READY=1`. That arms systemd's watchdog, and the feeding ends after a minute
- **Tests.** None yet.
