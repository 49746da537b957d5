# XG11: gateways restored a feeder whose close by hand a lockout had barred

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The barred order ended the hold. Once the lockout was cleared, the next sag's restore closed the feeder.
- **Cause.** Only a barred restore left the breaker to an operator.
- **Fix.** Any barred close does, and the permit keeps its date. It then takes an order by hand that began later.
- **Cost.** None.
- **Tests.** `TestCloseByHandThatALockoutBarredLeavesTheBreakerToAnOperator`. The case `restore-closes-after-a-locked-out-close-by-hand` passes.
