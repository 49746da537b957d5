# GW6: a permit outlasts a brief restart, though the operations counter has moved

State: partly fixed

Found once, by the [model-run outside check](../outside-check-5.md#after-its-fixes), in `rota` with seed 1210021 at 16a79138.

- **How it shows.** A step opened a breaker, which earned a permit. A crew closed it, and the gateway was killed before its next reading. The crew opened it again, and set no lockout. The gateway started 4.8 s after the kill, and the rotation then closed the breaker.
- **Cause.** A permit outlasts a gap of under 10 s. The breaker's operations counter had gone from 3 to 5, and the new process read the 5, but kept the permit.
- **Fix.** The count is stored with the permit. After a restart a close waits for the counter, and another count ends the permit. Without a counter, the case stays the limit that [the manual](../../docs/gateway.md#what-a-restore-closes) states.
- **Tests.** `TestCountOfOperationsShowsACrewsSwitchingDuringARestart` and `TestCloseAfterARestartWaitsForTheCountOfOperations`. Both failed before.
