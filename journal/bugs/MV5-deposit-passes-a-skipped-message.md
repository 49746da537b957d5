# MV5: a deposited message passed a skipped one, with no mark

State: fixed

Found by seeds 5552 and 5970 of `mishaps` with [many deposits](../patches/mishaps-with-many-deposits.patch). It was not tried on real hosts.

- **How it showed.** A receiver moved, and its sender's host got an old disk. The agent went on in one session, and skipped what that disk lacked. The receiver got a later message of another session ahead of that gap, without `after_start`.
- **Cause.** A [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) brings back only the numbers that the outbox has not taken. The others now stood behind it, and nothing said so.
- **Fix.** What stood behind such a message is marked: `markPassed`.
- **Test.** `TestDepositMarksWhatFollowsAMessageThatTheOutboxHasSkipped` failed before, and both seeds pass.
