# FD4: a dead disk, or an emptied store.db, deadlocked the host

State: fixed

Found by a model-run test of the store, on real hosts. The host closed its links, logged nothing and ignored SIGTERM. It took pages that had left the kernel's cache.

**Cause.** A fault in bbolt's map was recovered while bbolt held a lock, and the next read or `Close` waited for it.

**Fix.** Reads no longer go through bbolt ([FD2](FD2-passing-read-error-discards-the-store.md)). A checkpoint first reads all the pages that it will touch. If bbolt fails all the same, that handle is never used again, and the next checkpoint opens another.

**Tests.** `TestAFaultWithinBboltLeavesTheStoreAbleToWriteAndToClose`, `TestNoReadIsAnsweredFromAFileThatWasEmptiedOrOverwritten`.

**Cost.** A handle that has faulted leaves its map behind until the process ends.
