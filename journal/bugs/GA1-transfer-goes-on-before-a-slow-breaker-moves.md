# GA1: `open` and `close` exited with 0 while an opposite command was on its way

State: fixed

Found by a model-run test on real hosts, over DNP3 and Modbus, with a breaker that took 5 s where the file allowed 2 s.

- **How it showed.** A trip had left, and `qmesh close` followed. It exited with 0, and the breaker opened 3 s later, so a load transfer would have dropped the load. Behind a slow close, `qmesh open` exited with 0, and the feeder then went live for 2 to 5 s.
- **Cause.** After `confirm_within` the gateway took the earlier command to have failed, and the contact still read as the new one wanted.
- **Fix.** Neither is done until the earlier command has shown, or 10 s have passed. The word that ends an opening already waited so.
- **Left.** A breaker that takes over 10 s, which [KN4](KN4-close-is-done-before-a-slow-trip-shows.md) has since mended. [GA10](GA10-standby-says-that-a-transfer-may-go-on.md) has the commands of other processes.
- **Test.** `TestSwitchingByNameIsNotDoneWhileAnOppositeCommandMayYetShow`.
