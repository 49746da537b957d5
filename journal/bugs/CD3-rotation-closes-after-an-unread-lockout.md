# CD3: a rotation closed a breaker whose lockout had gone unread

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** A shed breaker had a counter, and its lockout was unread for 26 s. The rotation's next step closed it, with no page.
  Gateways' own restore did the same, and also after a lockout that had been set and cleared since the shed.
- **Cause.** A gap counted only if it reached past the opening of the closing order's own round.
- **Fix.** For a restore, both count from when a person gave its order, or else from the shed. The permit stores the last gap and the last reading, so a restart hides neither.
- **Cost.** After a dead line of 10 s, a shed breaker with a lockout needs a new order. So does a level with a lockout, after a gateway's stop of that length. A shed level with a lockout now has the state saved every 2 s, as a breaker has.
- **Test.** `TestLockoutThatWasSetOrUnreadSinceTheShedLeavesTheCloseToAPerson`. Nine of its 14 cases fail without the fix.
