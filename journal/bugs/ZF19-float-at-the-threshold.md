# ZF19: a DNP3 float at the threshold shed load

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a DNP3 float at the threshold shed load.
- **Cause.** 59.3 was widened to 59.299999.
- **Fix.** It is read as its shortest decimal.
- **Cost.** None known.
- **Tests.** `TestAnOldAnswerIsNoReadingHoweverLongTheLineWasDead`. It fails without the fix.
