# WG2: a shed by hand exited with 0, though an old file left a feeder of its stage closed

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** The table had put a feeder into the shed at 30 MW, and its gateway's file was not deployed yet. `qmesh propose --body shed` shed 30, and named nothing.
- **Cause.** A gateway that answered with no part for a breaker was taken to have none by right, though it said that its file differs.
- **Fix.** The command then names each of its feeders that the table may have this shed open, and exits with 1.
- **Test.** `TestShedByHandNamesAFeederOfItsStageThatAnOldFileLeavesAlone`.
- **Without the fix,** by a model-run second reading. The test fails.
- **Cost.** While a file differs, that also names its feeders with no stage which the shed leaves alone.
