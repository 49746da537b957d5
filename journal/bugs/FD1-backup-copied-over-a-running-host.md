# FD1: a backup copied over a running host lost what was queued afterwards

State: fixed

Found by a model-run test of the store, on real hosts. After `cp -a backup/. data/` the host called five messages queued, and a clean restart lost them with no notice.

**Cause.** The store looked only for another inode or a shorter file. `cp` keeps the inode, and the files had their old lengths. The host wrote on under an epoch that `store.db` no longer named.

**Fix.** Before a sync is confirmed, the store reads back the root of `store.db` and the heads of its last two records, and compares `store.keys` with checksums if its change time has moved.
Another root restarts the host, once the files have lain still for a second. Another log or other keys are written again from memory. A read that went to the file checks the root too.

**Tests.** `TestWhatIsConfirmedAfterABackupWasCopiedOverTheStoreLasts`, `TestNoReadIsAnsweredFromAFileThatWasEmptiedOrOverwritten`.

**Cost.** Six small reads from the kernel's cache for each sync. Change times alone would not do for the log: the host's own write hides another's.
