# XS2: disk filled by messages never votes again

State: open

Known issue (Recovering and upgrading): Disk filled by messages never votes again.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host has 14 MiB free. 16 MB of messages wait for its agent, and fill the disk. The agent consumes them all
- **How it shows.** **The host does not vote again by itself,** and the consumed messages stay in `store.db`. A restart cured it. With a smaller backlog, the host can resume
- **What is right.** It erases them, and resumes
- **Cause, by reading.** `mailbox/save.go` `save` returns while `Disk.Err()` is set, before `write`, which also deletes. `Store.Err` is set for as long as the reserve is spent, and only those deletions could bring that back
- **Tests.** None yet.
