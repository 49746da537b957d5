# XG29: a standby's answer hid a stuck breaker

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A stuck feeder had a standby that ran as the same agent. A shed by hand exited with 0.
- **Cause.** `propose` kept one answer for each agent, and a standby's was empty.
- **Fix.** It keeps one for each breaker. A standby's stands only until the closer's comes, and never replaces it. With a feeder table it is no answer for the closer.
- **Cost.** With no table, a standby that votes as an agent of its own makes the command wait for all of `--answers`.
- **Tests.** `TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered`.
