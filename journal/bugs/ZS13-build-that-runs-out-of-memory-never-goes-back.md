# ZS13: build that runs out of memory never goes back

State: open

Known issue (Switching): Build that runs out of memory never goes back.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A new release is killed 3 s after each start. The launcher then gets SIGTERM, as under systemd's default `OOMPolicy=stop`. The script sends both signals itself: no real shortage of memory was run
- **How it shows.** Ten deaths, no going back, and `Starts` is 0
- **What is right.** Back after three
- **Cause, by reading.** `launch/launch.go`, `Run`, clears `Starts` at any SIGTERM. `packaging/qmesh.service` lacks `OOMPolicy=continue`
- **Tests.** None yet.
