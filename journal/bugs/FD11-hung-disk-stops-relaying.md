# FD11: with a hung disk, a read or a start stopped relaying

State: fixed

Found by a model-run test of the store, on real hosts. One read of old history dropped all links. A host that started on such a disk never linked.

**Cause.** A page fault on the loop holds the process's only thread. A start waited without limit for all but the folder's listing.

**Fix.** The loop waits 5 s for a read, which another goroutine makes, and then begins an incarnation without the store. `store.Keeper` opens the store beside it and hands it to the next.
The host's log, manifests, keys and sockets have limits too, as has closing. A limit counts in steps, so that a paused process does not blame its disk.

**Tests.** `TestAReadThatFailsOrHangsRestartsTheHostAndSetsNothingAside`, `TestAHostOnAHungDiskStartsWithoutItsStoreAndGetsItLater`. Each hangs without its limit.

**Checkpoints.** bbolt reads through its map, so a page that left the cache just before a disk hung could still hold the process. A checkpoint now locks the nodes that it will touch in memory first.
`TestPinnedPagesAreLockedUntilTheyAreReleased` shows the lock. No test shows the hang, since the tests' failing disk cannot stall a page fault.

**Cost.** A checkpoint maps and locks each node that it changes, up to 64 MiB under the package. Each read of the file passes to another goroutine. Neither was measured by itself.
