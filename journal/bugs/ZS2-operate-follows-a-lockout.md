# ZS2: an operate left after the lockout had been read

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, an operate left after the lockout had been read.
- **Cause.** The close was checked only before its select, and events waited for the next poll.
- **Fix.** It is checked before each packet, after all that has arrived is reported.
- **Cost.** About 1 ms before each packet but a trip's.
- **Tests.** `TestALockoutThatComesWithTheSelectsAnswerStopsTheOperate`. It passed without the wait for what has arrived, until a slow event was put before the lockout. It now fails without either half.
