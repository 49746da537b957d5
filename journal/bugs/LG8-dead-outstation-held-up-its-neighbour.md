# LG8: a dead DNP3 outstation held up its neighbour's trip

State: fixed

Found by a model-run test of the gateway's devices, on real hosts. It is [IF3](IF3-dead-unit-behind-a-slow-converter.md) in the other driver.

- **How it showed.** Two outstations shared a terminal server, with a `timeout` of 3 s. One died. A trip for the other came 2.4 s late, earned no permit, and was not restored.
- **Cause.** Each poll of the dead one kept the line for a whole timeout, with a rest of 1 s between.
- **Fix.** While another outstation answers, a silent one is hailed for 0.5 s, before a poll and before a select. A hail keeps its number, so a late answer still shows that it lives, and the next request has the whole timeout.
  A direct operate needs no answer to work, so it is not held back for a hail. It is given 0.5 s too, and then counts as sent with no answer, so the contact tells.
- **Tests.** `TestDeadOutstationOnASlowLineHoldsUpNoOtherForItsTimeout`, `TestOutstationThatIsSlowerThanABriefHailIsFoundAgain`, `TestDirectTripsToADeadOutstationHoldUpNoOtherForItsTimeout`.
- **Cost.** An outstation that takes 2.5 s for every answer is read again after 17 s, where it was after 6. One that takes up to 1.4 s is found as soon as before.
  If a slow one comes back just for a direct operate, its answer is lost.
- **Wrong guess.** That the wait could not be cut short without losing the result. Only the answer is lost, as at any timeout.
