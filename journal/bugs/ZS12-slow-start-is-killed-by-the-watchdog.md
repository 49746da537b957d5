# ZS12: slow start is killed by the watchdog

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Under real systemd, a manifest names a release. The host takes 100 s to start, here by a pause
- **How it shows.** systemd aborts it after 89 s. A host that always needs so long would never start
- **What is right.** It starts, as with no release named
- **Cause.** `internal/daemon/launch/child.go`, `feedWatchdog`, sends `WATCHDOG=1` before any `READY=1`. That arms systemd's watchdog, and the feeding ends after a minute
- **Fix.** The watchdog is fed for as long as the unit lets a host start. The child feeds it too, since version 5's launcher stops after a minute.
- **Tests.** `TestWatchdogIsFedForAsLongAsTheUnitLetsAHostStart`.
