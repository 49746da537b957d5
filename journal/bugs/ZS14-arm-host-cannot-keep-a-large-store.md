# ZS14: arm host cannot keep a large store

State: partly fixed

Known issue (Switching): A 32-bit host stops voting once its store reaches 2 GiB. Give an archiver a 64-bit machine, and run `qmesh prune` on a 32-bit voter of a large authority.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The ARMv7 build is an archiver. Its `store.db` is lengthened to 2.1 GiB with a hole, and not by use
- **How it shows.** It votes no more and refuses messages, with "the disk is failing" and "file size too small -2040528896"
- **What is right.** It votes, as amd64 does with the same file
- **Cause.** `internal/daemon/store/save.go`, `writer.open`: bbolt maps the whole file, and cannot pass 2 GiB on 32 bits. By the manual, an archiver of 40 authorities gets there in three days. No page names the limit
- **Fix.** The days of disk that a 32-bit host has left now end at 2 GiB, so it reports its disk a week ahead. The error names the limit and the way out.
- **What is left.** The limit itself. To lift it takes another writer than bbolt, which was not tried.
- **Tests.** `TestHeadroomEndsAtTheCeiling`. In a 32-bit build, `TestStoreOfOver2GiBTakesWrites` is expected to fail, and `TestStoreOf100MiBTakesWrites` is its control.

A voter's [share](../shares.md) of one authority of 300 agents reaches that size in about ten months, unless `prune` is run there.
