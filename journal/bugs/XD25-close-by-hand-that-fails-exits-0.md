# XD25: a close by hand that failed exited with 0

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A dispatcher closed a feeder whose lockout was set. It stayed open, and was not named.
- **Cause.** `propose` heard only the gateways that have an under-frequency feeder.
- **Fix.** It also awaits the gateway that a close names.
- **Cost.** None.
- **Tests.** `TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered`.
