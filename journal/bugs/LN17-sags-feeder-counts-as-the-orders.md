# LN17: a feeder that a sag had opened was counted as the order's

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 910006 and 910284.

- **How it showed.** A lockout kept a sag's feeder off, and the dispatcher moved to a new host. That host took it for off by a step of minutes before, and closed another. The order had 6 of 12 MW off, and the screen said 12.
  In the other night a step tripped a feeder half a second after a sag had.
- **Cause.** The desk took a permit as proof that its own trip had opened the breaker. Any shed earns one.
- **Fix.** The gateway's word that a sag or an operator's shed has opened it outranks the permit.
- **Test.** `TestFeederThatAnotherShedHasOpenedIsNoPartOfTheOrderThoughItHasAPermit`.
