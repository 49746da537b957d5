# NG3: A smaller shed clears the alarm of a missed restore

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** Any newer order dropped the claims on all outputs, also on those that it did not touch.
- **Fix.** An order drops only the claims that it undoes. The others send nothing more, and are still read back.
- **Test.** `TestSmallerShedClearsNoAlarmOfAMissedRestore`, `TestOrderThatIsOvertakenByOneForAnotherBreakerIsMissedAndNotSent`.
- **Cost.** None. The breaker pages, and waits for an operator.
- **Not done.** Letting the next event's restore close it. Somebody may have closed and opened it by hand since, as in [FG4](FG4-second-restore.md).
