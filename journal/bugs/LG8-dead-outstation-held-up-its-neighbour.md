# LG8: a dead DNP3 outstation held up its neighbour's trip

State: open

Known issue (breaker): With `direct_operate` and a `timeout` of over 2 s, each trip for a dead DNP3 outstation keeps the others at its address waiting for that long, so a breaker that is shed beside it may earn no permit. It pages.

Found by a model-run test of the gateway's devices, on real hosts. It is [IF3](IF3-dead-unit-behind-a-slow-converter.md) in the other driver.

- **How it showed.** Two outstations shared a terminal server, with a `timeout` of 3 s. One died. A trip for the other came 2.4 s late, earned no permit, and was not restored.
- **Cause.** Each poll of the dead one kept the line for a whole timeout, with a rest of 1 s between.
- **Fix, for all but direct operates.** While another outstation answers, a silent one is hailed for 0.5 s, before a poll and before a select. A hail keeps its number, so a late answer still shows that it lives, and the next request has the whole timeout.
- **What is left.** A direct operate needs no answer to work, so it is not held back for a hail, and its wait cannot be cut short without losing its result.
- **Tests.** `TestDeadOutstationOnASlowLineHoldsUpNoOtherForItsTimeout`, `TestOutstationThatIsSlowerThanABriefHailIsFoundAgain`. `TestDirectTripsToADeadOutstationHoldUpNoOtherForItsTimeout` is expected to fail.
- **Cost.** An outstation that takes 2.5 s for every answer is read again after 17 s, where it was after 6. One that takes up to 1.4 s is found as soon as before.
