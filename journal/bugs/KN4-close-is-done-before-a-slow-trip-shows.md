# KN4: `close` exited with 0 though an earlier trip had never shown

State: fixed

Found by a reading of the journal and the code.

- **How it showed.** A device that takes over 10 s would then have dropped the load of a transfer. This was the rest of [GA17](GA17-close-is-done-before-a-repeated-trip-shows.md).
- **Cause.** The doubt ended after 10 s.
- **Fix.** It ends only when the breaker moves. Until then the command says `NOT KNOWN`, and exits with 1.
- **Test.** `TestSwitchingByNameIsNotDoneWhileAnOppositeCommandMayYetShow`, `TestSwitchingByNameIsNotDoneWhileACommandOfAnotherProcessMayYetShow`, `TestCloseByNameIsNotDoneWhileASecondTripMayYetShowThoughACrewHasClosed`.
- **Cost and notes.** These tests had demanded that exit. `close` of a breaker that has stuck closed now fails until it has moved. So it does after a repeated trip, if a crew has closed the breaker, until a close of the mesh has taken. A first fix forgot the doubt at a restart: `TestCloseByNameIsNotDoneAfterARestartWhileAnExpiredTripHasNeverShown`.
