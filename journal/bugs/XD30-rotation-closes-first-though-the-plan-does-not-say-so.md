# XD30: a rotation closed first, though the plan did not say so

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. Limit 30 MW. One feeder of 18 is off, and the others carry 6.
- **How it showed.** It closes with 12 MW off in its place. The plan had no note.
- **Cause.** The plan tried each waiting feeder against the limit, and not the whole relief.
- **Fix.** It tries both.
- **Tests.** `TestPlanSaysThatALargeFeederClosesBeforeAllItsReliefHasOpened`.
