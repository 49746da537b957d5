# ZS14: arm host cannot keep a large store

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The ARMv7 build is an archiver. Its `store.db` is lengthened to 2.1 GiB with a hole, and not by use
- **How it shows.** It votes no more and refuses messages, with "the disk is failing" and "file size too small -2040528896"
- **What is right.** It votes, as amd64 does with the same file
- **Cause.** `internal/daemon/store/save.go`, `writer.open`: bbolt maps the whole file, and cannot pass 2 GiB on 32 bits. By the manual, an archiver of 40 authorities gets there in three days. No page names the limit
- **First attempt.** The host reported its disk a week before the limit, and the error named it. It still stopped voting.
- **Rejected.** Refusing ahead of time. The office does not know a host's word size, and a voter's [share](../shares.md) of one authority of 300 agents reaches the limit in about ten months with no act that could be refused. Cutting off the file's unused end would have passed the case, and helped no real host.
- **Fix.** The limit is lifted. The store already read the file without bbolt. Past 896 MiB a 32-bit build now writes it without, too: `store/draft.go` changes the nodes in memory, and `store/unmapped.go` writes them in bbolt's format and order. The format is unchanged.
- **Cost.** There are two writers. The new one could replace bbolt, its map and the pinning everywhere. That was left, so that a fault of the new code can reach only hosts that were near their end. Version 5 on 32 bits still cannot write a file of that size.
- **Tests.** `TestStoreOfOver2GiBTakesWrites` and `TestStoreOfOver4GiBInUseTakesWrites`, in a 32-bit build. `TestCommitsWithAndWithoutAMapAgree` mixes both writers at random, and has bbolt check each commit's pages.

**Power cuts.** `TestPowerCutAtAnyStepOfACommitWithoutAMapLosesNoSyncedRow` drops, reorders and tears the second writer's unsynced writes after each of its steps. It found no fault, and fails if either of the two syncs is taken out.
`TestNoFlippedBitHidesARowThatWasWrittenWithoutAMap` passes too.
