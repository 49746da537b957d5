# GA12: six things that the commands said wrongly, or not at all

State: fixed

Found by a model-run test on real hosts, and the last by reading. None moved a breaker.

| It was | It is | Test |
| --- | --- | --- |
| The voters held an order in a sag, and the command ended with that error alone. Its `--include` was saved, so the last order could shed that feeder | It says that both flags may hold already. So does an order that waits for approval | `TestOrderThatTheVotersHoldSaysThatItsSparingMayStand` |
| A plan listed a shed feeder under `restore`, though it had been opened by name since | It says that this stays off until `qmesh close` | `TestPlanDoesNotPromiseToRestoreAFeederThatIsOpenByName` |
| A plan did not list a spared feeder that a lockout had kept off, though its order closed that | It is under `restore` | `TestPlanSaysThatItClosesASparedFeederWhoseLockoutHasBeenCleared` |
| A plan in a stand-down said that some feeders stay off only until the next take their place | It does not | `TestPlanInAStandDownPromisesNoRelief` |
| After `--except Hospital`, which is exempt and not wired, that read `silent` for good | It reads `spared` | `TestExemptFeederThatIsNotWiredReadsAsSparedAndTakesNoClose` |
| `qmesh close` put such a feeder to the vote, which no gateway could carry out | It refuses | the same |
