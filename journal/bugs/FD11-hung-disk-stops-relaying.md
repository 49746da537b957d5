# FD11: with a hung disk, a read or a start stopped relaying

State: partly fixed

Found by a model-run test of the store, on real hosts. One read of old history dropped all links. A host that started on such a disk never linked.

**Cause.** A page fault on the loop holds the process's only thread. A start waited without limit for all but the folder's listing.

**Fix.** The loop waits 5 s for a read, which another goroutine makes, and then begins an incarnation without the store. `store.Keeper` opens the store beside it and hands it to the next.
The host's log, manifests, keys and sockets have limits too, as has closing. A limit counts in steps, so that a paused process does not blame its disk.

**Tests.** `TestAReadThatFailsOrHangsRestartsTheHostAndSetsNothingAside`, `TestAHostOnAHungDiskStartsWithoutItsStoreAndGetsItLater`.

**Left.** A disk that hangs in the moment between a checkpoint's reading and bbolt's writing can still hold the process until systemd's watchdog ends it.
bbolt reads through its map, so a fix needs another writer or pages that are locked in memory. Neither was tried. No test shows it, since the tests' failing disk cannot stall a page fault.

**Cost.** Each read of the file passes to another goroutine. That was not measured by itself.
