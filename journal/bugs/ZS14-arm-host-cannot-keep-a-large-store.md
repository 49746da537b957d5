# ZS14: arm host cannot keep a large store

State: open

Known issue (Switching): Arm host cannot keep a large store.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The ARMv7 build is an archiver. Its `store.db` is lengthened to 2.1 GiB with a hole, and not by use
- **How it shows.** It votes no more and refuses messages, with "the disk is failing" and "file size too small -2040528896"
- **What is right.** It votes, as amd64 does with the same file
- **Cause, by reading.** `internal/daemon/store/save.go`, `writer.open`: bbolt maps the whole file, and cannot pass 2 GiB on 32 bits. By the manual, an archiver of 40 authorities gets there in three days. No page names the limit
- **Tests.** None yet.
