# K17: a host that is resumed from a snapshot is quarantined

State: partly fixed

Known issue (Dealing with an intruder): A host that is resumed from a snapshot of its memory can be quarantined, if the first neighbour that it meets is faulty or holds none of its later blocks.

Known as a limit, until a model-run review of version 5 showed that most of it could be fixed.

- **How it shows.** The resumed process signs other blocks at heights that it has used, and its neighbours prove a forked log.
- **Fix.** A hello carries the last header that its sender has had from the peer. A host that is shown a genuine one of its own incarnation, which it did not make, takes no link and starts again. It keeps 32 bits of its last 16,384 heads, since it may have passed that height on its dead links.
- **What is left.** A neighbour that lies, has restarted or was away shows nothing. To the host, that run and a link that has merely dropped are the same, and there it must go on. Its log also keeps the few blocks that it signed before the greeting, which a faulty auditor can fetch.
- **Cost.** About 150 bytes in each hello, and 64 KiB of memory.
- **Tests.** `TestAHostThatIsResumedFromASnapshotIsNotQuarantined` and `TestOnlyAHostThatWasResumedFromASnapshotHasForgottenItsBlocks`. Both put back only the state of the log. No real machine was resumed. `TestAResumedHostIsNotQuarantinedByANeighbourThatShowsItNothing` is expected to fail.
