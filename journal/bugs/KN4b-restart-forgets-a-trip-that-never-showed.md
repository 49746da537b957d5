# KN4b: a restart forgets a trip that has never shown

State: open

Known issue (breaker): If a trip has not shown within its 30 s and its gateway then restarts, `qmesh close` can exit with 0 though the device may still carry that trip out.

It is the rest of [KN4](KN4-close-is-done-before-a-slow-trip-shows.md), found by reading. The state does not say whether a command has shown. To doubt every expired trip would fail each `close` of a closed breaker after a restart.

`TestCloseByNameIsNotDoneAfterARestartWhileAnExpiredTripHasNeverShown` shows it, as an expected failure.
