# XU7: recovered host takes the fleet back

State: open

Known issue (Recovering and upgrading): Recovered host takes the fleet back.

Found by a model-run test of version 5, on real hosts.

- **Steps.** All have settled. Later one authority's only opener is off, and a host of another is recovered from its backup
- **How it shows.** The recovered host gives up the sound release, and its settled neighbours follow. They restart back and forth, and in one run all six ended on the old release. K38 speaks only of the trial
- **What is right.** It follows its neighbours
- **Cause, by reading.** With no `release.json` it has a trial of its own, which any authority's outage fails (`trial.go` `ailment`). One neighbour's `WentBack` is then `deserted` for settled hosts in `judgeTrial`
- **Tests.** None yet.
