# ZS1: an RTU's old answer passed for fresh, and hid a lockout

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, an RTU's old answer passed for fresh, and hid a lockout.
- **Cause.** After 15 lost polls the number came round, and the RTU took the poll for a retry.
- **Fix.** After a silence the master asks for events alone, under one number, until that is answered.
- **Cost.** One more request after a silence.
- **Tests.** `TestAnOldAnswerIsNoReadingHoweverLongTheLineWasDead`. It fails without the fix.
