# KN25: the dispatch demo sometimes made up for its stuck breaker after 13 s

State: fixed

Found by a model-run test of the upgrade.

- **How it showed.** The stuck breaker's feeder read silent at first. The last release did so in 4 of 10 runs.
- **Cause.** By all signs that of [ID7](ID7-stuck-breaker-is-made-up-for-late.md): the alarm was passed over, and the feeder read silent once its 10 s were up. The gateway itself was not.
- **Fix.** That of ID7. Ten runs then took 4.7 to 6 s.
- **Test.** `TestStuckBreakerIsMadeUpForAtItsAlarmThoughAReportCaughtItsTripInLine`.
- **Cost and notes.** Those runs also showed a flaw in a first form of [IO6](IO6-rotation-piles-up-feeders.md)'s fix: gateways that had just started called closed breakers unclosable, which changed the turns. `TestClosedBreakerIsNotCalledUnclosableForAPassingDoubt`.
