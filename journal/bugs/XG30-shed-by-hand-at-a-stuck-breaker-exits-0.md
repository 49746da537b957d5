# XG30: a shed by hand at a stuck breaker exited with 0

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** The gateways ordered more while the command waited. It then listed the closed feeder as held, and succeeded.
- **Cause.** A report gave only each breaker's newest order, and the command passed over a breaker that showed another.
- **Fix.** A report also gives the breaker's part in the order by hand that it answers, under `byHand`.
- **Cost.** Both the gateway and the command must be of this release.
- **Tests.** `TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered`, `TestOperatorLearnsOfAStuckBreakerThoughANewerOrderHasCome`.
