# IF12: the dashboard did not name a lone suspect

State: fixed

Found by a model-run test with Grafana's own rules for what a panel leaves out. Grafana itself was not run, before or after.

- **Cause.** A gauge with one series and no display name shows no name.
- **Fix.** Each has one, the gauges of authorities too.
- **Test.** `TestDashboardLeavesNoColourAndNoNameToGrafanasDefaults`.
