# FD2: one second of read errors threw a sound store away

State: fixed

Found by a model-run test of the store, on real hosts. The drive failed reads for a second while an agent read old rounds. `store.db` was set aside, with five queued messages. One refused `mmap` did the same.

**Cause.** bbolt reads through a map, where a failed read and a damaged page are both a panic, and every panic condemned the file.

**Fix.** bbolt now only writes. The store reads its pages with plain calls (`store/tree.go`), so an error in reading has a type of its own, and only bytes that were read and found wrong condemn the file.
A failed read leaves the event at once (`Loop.Abandon`), so that no core takes the row for absent, and the host opens the store again. The same change ends [FD4](FD4-dead-disk-deadlocks-the-host.md), [FD11](FD11-hung-disk-stops-relaying.md) and [KH8](KH8-loop-of-pages.md).

**Tests.** `TestAReadThatFailsOrHangsRestartsTheHostAndSetsNothingAside`, `TestNothingIsSetAsideHoweverLongTheWholeDiskFailsItsReads`, `TestAnEventEndsAtAReadThatFails`.

**Cost.** About 250 lines that know bbolt's file format. A checkpoint looks each key up twice.
