# WG9: `qmesh close` exited with 0 after protection had opened the breaker again

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A tie closed onto a fault, and opened 80 ms later. The command said that it reads closed, so the manual's load transfer went on and dropped the load.
- **Cause.** The first reading of closed made the close done, and the next passed for a bounce.
- **Fix.** A close by name is reported as done once the contact has read closed for 0.75 s, by a second reading too. `qmesh propose` waits for that as well.
- **Test.** `TestCloseByNameIsReportedDoneOnlyOnceItHasHeld`.
- **Without the fix,** by a model-run second reading. The test fails without the gateway's wait, and `TestCloseByNameSucceedsOnlyOnceItHasHeld` without the command's.
- **Cost.** The command takes 0.75 s longer, or until the contact's next report. No wait covers protection that is slower than it, and the screen then names the feeder.
