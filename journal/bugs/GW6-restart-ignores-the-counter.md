# GW6: a permit outlasts a brief restart, though the operations counter has moved

State: fixed

Found once, by the [model-run outside check](../outside-check-5.md#after-its-fixes), in `rota` with seed 1210021 at 16a79138.

- **How it shows.** A step opened a breaker, which earned a permit. A crew closed it, and the gateway was killed before its next reading. The crew opened it again, and set no lockout. The gateway started 4.8 s after the kill, and the rotation then closed the breaker.
- **Cause.** A permit outlasts a gap of under 10 s. The breaker's operations counter had gone from 3 to 5, and the new process read the 5, but kept the permit.
- **Fix.** The count is stored with the permit. After a restart a close waits for the counter, and another count ends the permit.
- **Tests.** `TestCountOfOperationsShowsACrewsSwitchingDuringARestart` and `TestCloseAfterARestartWaitsForTheCountOfOperations`. Both failed before.
- **Second fix.** With no counter, [any gap ends the permit](../closes.md#gaps-in-the-watch): `TestOnlyACountOfOperationsCarriesAPermitOverABriefGapOrRestart`. More restores are then by hand.
- **What that left.** Between two sound polls, a breaker that was left alone and one that was closed and opened read alike. The first must be restored, and the second not.
- **Third fix.** [No restore closes](../guards.md) without the key `operations`, or while that counter cannot be read. Its word `"none"` accepts the risk, and no tool writes it. `TestNoRestoreFollowsACloseAndAnOpeningBetweenTwoPollsIfTheFileNamesNoCounter`.
