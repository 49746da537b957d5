# XD10: a restore left feeders off, and said that all was well

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. 18 MW rotate. A dispatcher that is held to group A restores.
- **How it showed.** 12 MW stay off, with no rotation. `restore`, and `feeders` on both hosts, exit 0. No alert rule compares off with ordered that way.
- **Cause.** Nothing compared what was off with the order from above.
- **Fix.** What the order does not need and cannot close needs attention, shows in `excess_megawatts`, and pages.
- **Tests.** `TestRestoreOfOneGroupSaysWhatStaysOffAndNoTakeoverClosesThat`.
