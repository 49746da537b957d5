# ID7: a stuck breaker was made up for after 10 s, and not 3

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** It happened whenever the RTU took 0.4 s to answer.
- **Cause.** One report caught the trip in line, and every later alarm was taken for that of the wait.
- **Fix.** An alarm for a trip that was sent is heeded, unless it began in the wait. The script now measures 2.9 to 4 s.
- **Test.** `TestStuckBreakerIsMadeUpForAtItsAlarmThoughAReportCaughtItsTripInLine`.
