# KT6: tests of overload were deleted, and two tests were changed to avoid a real sequence

State: fixed

Found by a model's reading of [changed-tests.md](../changed-tests.md) and [steady-tests.md](../steady-tests.md).

| What was dropped | Its test now |
| --- | --- |
| Overloaded callers and closers | See [FR2](FR2-no-recovery-after-a-stall.md) |
| Hubs that push back on senders | Hubs no longer do. `TestOverloadedHostSlowsItsAgentsAndRefusesNothingThatItCanCarry` and `TestNoFloodOfTrafficStarvesVotes` hold what that was for |
| Both ends dial, and the only frame is lost | `TestEndsThatDialAtOnceSettleOnOneLinkAndAreToldOfEachLoss`. It makes 30 tries, and cannot force the crossing |
| A rotation before the first block | `TestRotationBeforeAHostsFirstBlockLeavesItsLogSound` |

Neither sequence showed a fault. **Cost.** None.
