# XS2: disk filled by messages never votes again

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host has 14 MiB free. 16 MB of messages wait for its agent, and fill the disk. The agent consumes them all
- **How it shows.** **The host does not vote again by itself,** and the consumed messages stay in `store.db`. A restart cured it. With a smaller backlog, the host can resume
- **What is right.** It erases them, and resumes
- **Cause.** `mailbox/save.go` `save` returns while `Disk.Err()` is set, before `write`, which also deletes. `Store.Err` is set for as long as the reserve is spent, and only those deletions could bring that back
- **Fix.** A mailbox whose disk has failed still writes its deletions, with the streams' rows that go with them. Those are bounded by what was stored.
- **Cost.** None.
- **Tests.** `TestConsumedMessagesAreErasedFromAFullDisk`.
