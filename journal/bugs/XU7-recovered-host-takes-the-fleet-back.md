# XU7: recovered host takes the fleet back

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** All have settled. Later one authority's only opener is off, and a host of another is recovered from its backup
- **How it shows.** The recovered host gives up the sound release, and its settled neighbours follow. They restart back and forth, and in one run all six ended on the old release. K38 speaks only of the trial
- **What is right.** It follows its neighbours
- **Cause.** With no `release.json` it has a trial of its own, which any authority's outage fails (`trial.go` `ailment`). One neighbour's `WentBack` is then `deserted` for settled hosts in `judgeTrial`
- **Fix.** Hosts that are merely out of reach no longer count against a release, while most are reached and none pages for being on the old one. A settled host follows neighbours back only for the sake of a quorum, and only in its first ten minutes. It goes on calling those that went back while only an opener is missing.
- **Cost.** A build that begins to fail on over a third of an electorate after ten minutes stops that authority until the operators sign the way back.
- **Failed.** With one minute in place of ten, 3 of 400 simulated fleets stayed split: hosts whose build died after 8 to 19 s were still using up their tries.
- **Tests.** `TestRecoveredHostFollowsItsNeighboursThroughAnOutage`, `TestOneHostThatGoesBackLongAfterTheSwitchTakesNoOtherWithIt`.
