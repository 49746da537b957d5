# ZS10: a close that a busy RTU refused spent its permit

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a close that a busy RTU refused spent its permit.
- **Cause.** Statuses 11, 13, 15, 16 and 17 were not known as refusals.
- **Fix.** They are.
- **Cost.** None known.
- **Tests.** `TestAFailedCommandSaysWhatItMayHaveDoneAndIsNeverSentAgain`. It fails without the fix.
