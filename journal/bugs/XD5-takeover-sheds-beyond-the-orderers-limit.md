# XD5: a takeover shed beyond the limit of the order's dispatcher

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Limit 10 MW, 5 alone. Order 5 MW where no feeder fits, and stop the host.
- **How it showed.** 25 MW trip, and 50 in the rotation, with no approval.
- **Cause.** As in XD4.
- **Fix.** An order carries its limit. A step has the lowest of that, its dispatcher's in today's table, and the leader's.
- **Tests.** `TestTakeoverShedsNoMoreThanTheOrdersDispatcherMight`.
