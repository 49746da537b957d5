# AC12: a lowered limit stopped the order, unsaid

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** 12 MW rotate. A manifest lowers all limits to 10.
- **How it showed.** No rotation in 60 s, and `feeders` exits 0.
- **Cause.** That of XD24.
- **Fix.** The order goes on within the new limit, and needs attention. Nothing closes merely because the limit fell.
- **Tests.** `TestOrderGoesOnWithinNarrowerRightsAndSaysSo`. The case was not run again on real hosts.
