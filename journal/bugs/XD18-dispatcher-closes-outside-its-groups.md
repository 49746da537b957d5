# XD18: a dispatcher closed by hand outside its groups

State: fixed

Found by a model-run test of dispatchers' orders, on real hosts.

- **How it showed.** It was held to group A, and closed a feeder of group B.
- **Cause.** Each dispatcher is an operator too, and orders by hand did not look at its grant.
- **Fix.** The breaker's gateway refuses such a close, and such a restore. The order ends no hold.
- **Cost.** None.
- **Tests.** `TestDispatcherClosesNothingByHandOutsideItsGroups`. The case `dispatcher-closes-by-hand-outside-its-groups` passes.
