# ZS13: build that runs out of memory never goes back

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A new release is killed 3 s after each start. The launcher then gets SIGTERM, as under systemd's default `OOMPolicy=stop`. The script sends both signals itself: no real shortage of memory was run
- **How it shows.** Ten deaths, no going back, and `Starts` is 0
- **What is right.** Back after three
- **Cause.** `launch/launch.go`, `Run`, clears `Starts` at any SIGTERM. `packaging/qmesh.service` lacks `OOMPolicy=continue`
- **Fix.** A stop takes back only the count of the process that it stopped, and not that of one which had been killed. The unit has `OOMPolicy=continue`.
- **Tests.** `TestDeathCountsAgainstABuildAlthoughTheServiceIsStoppedRightAfterIt`.
