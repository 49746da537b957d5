# FD5: one bad sector barred the store for good

State: partly fixed

Known issue (Recovering and upgrading): A bad sector among the few index pages of `store.db` loses every message that only that host held, unless its agent sends it again.

Found by a model-run test of the store, on real hosts. The host restarted every 2 s and never voted, although the log's other copy was sound.

**Cause.** Any EIO meant a dead disk, and the probe for its return tried only a new file.

**Fix.** The store is opened beside a host that relays, which restarts only once that has worked. A sector counts as bad after five failed reads in 10 s, each between two probes that wrote a file and read it back from the disk,
if another part of its file can be read; otherwise after five minutes. The file is kept under another name, and what could be read of the log or the keys takes its place.

**Tests.** `TestABadSectorCostsOnlyWhatItHeldAndItsFileIsKept`, `TestNothingIsSetAsideHoweverLongTheWholeDiskFailsItsReads`.

**Not built.** Overwriting the sector would cure it, but destroys sound data if the verdict is wrong.

**Messages in `store.db`.** Peers refill a new file, but for the messages. Those are now copied from what can be read of the old file and its log (`store/salvage.go`), and the mailbox hears which of its tables have holes. A file whose pages are wrong is treated alike. `TestABadSectorOfTheDatabaseCostsOnlyItsMessages` shows it.

**What is left.** The copy follows the tree, so it finds nothing below an unreadable root or branch. A sweep of all pages could, and was not built. `TestABadSectorAtTheTopOfTheDatabaseCostsNoMessage` is expected to fail.
