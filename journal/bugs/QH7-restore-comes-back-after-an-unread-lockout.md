# QH7: a restore that had expired with its lockout unreadable was proposed again

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** When the lockout read 0 again, the breaker closed, and nobody had asked. Version 3 left that to an operator.

**Cause.** Any wait counted as one for want of news.

**Fix.** A restore that has waited for its lockout is not proposed again, since that may have been set meanwhile.

**Test.** `TestRestoreThatExpiredBehindAnUnreadLockoutLeavesTheBreakerToAnOperator`.

**Cost.** An operator must restore then.

**The [redesign](../switching.md) brought it back,** and a model-made reading of the deleted tests found that. A restore that expires behind an unread lockout now leaves the breaker to an operator: `TestRestoreThatExpiredBehindAnUnreadLockoutLeavesTheBreakerToAnOperator`.
