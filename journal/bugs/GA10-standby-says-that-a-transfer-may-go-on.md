# GA10: `open` and `close` exited with 0 on a standby's word, while an opposite command was on its way

State: fixed

Found by a model-run test on real hosts, in four of four tries, over DNP3 and Modbus. A second gateway ran as the same agent, and the breaker took 7 s.

- **How it showed.** As [GA1](GA1-transfer-goes-on-before-a-slow-breaker-moves.md): `qmesh close` exited with 0, and the breaker opened 4 to 5 s later. A load transfer would have dropped the load.
- **Cause.** A gateway waited only for its own commands, and a standby had sent none. Nor had one that had just restarted or taken over.
- **Fix.** Each also waits for an earlier order that it has not seen take, until 10 s after the other process could last have sent that.
- **Left.** A breaker that takes over 10 s, which [KN4](KN4-close-is-done-before-a-slow-trip-shows.md) has since mended. A repeated trip is [GA17](GA17-close-is-done-before-a-repeated-trip-shows.md).
- **Test.** `TestSwitchingByNameIsNotDoneWhileACommandOfAnotherProcessMayYetShow`.

A soak then found one more way, with no standby. A later `qmesh open` had sent its trip, a step followed that, and the command looked only at the newest order. It exited with 0, and the breaker opened a second later.
It now looks at each later directive too. `TestSwitchingByNameIsNotDoneWhileALaterOneBehindAStepMayUndoIt`.
