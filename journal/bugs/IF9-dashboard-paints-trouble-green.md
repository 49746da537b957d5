# IF9: the dashboard painted lost neighbours and dead hosts green

State: fixed

Found by a model-run test with Grafana's own rules for what a panel leaves out. Grafana itself was not run, before or after.

- **Cause.** The timelines set no colour mode, and the default ignores thresholds.
- **Fix.** Each sets one.
- **Test.** `TestDashboardLeavesNoColourAndNoNameToGrafanasDefaults`.
