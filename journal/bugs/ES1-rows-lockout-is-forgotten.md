# ES1: a restore closed after its row's lockout had gone unread

State: fixed

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** That lockout was unread for 25 s, or was set before a restart. Gateways' restore closed, with no page.
- **Cause.** The fix of [CD3](CD3-rotation-closes-after-an-unread-lockout.md) followed only the output's own lockout.
- **Fix.** The permit follows those of all rows that restore it too.
- **Test.** `TestLockoutOfARestoresRowCountsSinceTheShedToo`.
