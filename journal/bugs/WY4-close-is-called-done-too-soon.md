# WY4: a close by name was called done before it had been seen to hold

State: fixed

Found by a model's reading of the fix of [WG9](WG9-close-onto-a-fault-exits-0.md), and shown by the two tests. It has not been shown on real hosts.

- **How it showed.** A contact read closed for under half a second, and then gave no reading. The close was reported as done. And `qmesh propose` exited with 0 if its wait ended while the gateway was still watching.
- **Cause.** The 0.75 s were counted up to the present, and not up to the last reading. The command waited for such a breaker, and then did not count it as unmet.
- **Fix.** The reading itself must be 0.75 s after the close. The command names the breaker, and exits with 1.
- **Tests.** `TestCloseByNameIsNotReportedDoneOnAReadingFromBeforeProtectionCouldAct` and `TestCloseByNameSucceedsOnlyOnceItHasHeld`.
- **Cost.** Up to one more poll. With a contact that reports more seldom than `--answers` waits, 5 s by default, `qmesh propose` exits with 1 for a close that holds.
