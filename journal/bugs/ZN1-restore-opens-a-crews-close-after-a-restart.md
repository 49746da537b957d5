# ZN1: a restore opened a reserve that a crew had closed while its gateway was down

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 3300975.

- **How it showed.** A sag closed the tie, and a crew opened it. The gateway died, and the crew closed it again. After the sag the restore opened it.
- **Cause.** After a start, a move was put down to any stored command whose order had outlasted the move before.
- **Fix.** A command that was seen to be done has made its one move.
- **Test.** `TestRestoreLeavesAReserveThatACrewHasClosedWhileItsGatewayWasDown` fails without it.
