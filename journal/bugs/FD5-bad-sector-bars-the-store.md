# FD5: one bad sector barred the store for good

State: fixed

Found by a model-run test of the store, on real hosts. The host restarted every 2 s and never voted, although the log's other copy was sound.

**Cause.** Any EIO meant a dead disk, and the probe for its return tried only a new file.

**Fix.** The store is opened beside a host that relays, which restarts only once that has worked. A sector counts as bad after five failed reads in 10 s, each between two probes that wrote a file and read it back from the disk,
if another part of its file can be read; otherwise after five minutes. The file is kept under another name, and what could be read of the log or the keys takes its place.

**Tests.** `TestABadSectorCostsOnlyWhatItHeldAndItsFileIsKept`, `TestNothingIsSetAsideHoweverLongTheWholeDiskFailsItsReads`.

**Not built.** Overwriting the sector would cure it, but destroys sound data if the verdict is wrong.

**Messages in `store.db`.** Peers refill a new file, but for the messages. Those are now copied from what can be read of the old file and its log (`store/salvage.go`), and the mailbox hears which of its tables have holes. A file whose pages are wrong is treated alike. `TestABadSectorOfTheDatabaseCostsOnlyItsMessages` shows it.

**Index pages.** That copy followed the tree, so it found nothing below a lost root or branch. Losing each page of a small file in turn showed these kinds, which `store/remains.go` now gets past:

| Lost | Way round |
| --- | --- |
| A branch, or the page at the top | A sweep takes every leaf that the free list does not name |
| The page with the checkpoint's epoch | The same sweep. The census repeats the epoch, in a form that version 5 passes over, so the log is still known to follow |
| The newest root | A sweep finds the page with the log's epoch, which names the rows' root |
| The newest root, if it reads back wrong | The file fell back to the checkpoint before, with messages that had since been consumed and none of the later ones. Now the messages come from the newer one, as above |

`TestNoPageButItsOwnCostsAMessageOrBringsOneBack` failed for six pages before. A message still goes with its own page, or if both the free list and an index page above it are lost, since a leaf can then not be told from its older copies.

**Cost.** A sweep reads the whole file once, and the host only relays meanwhile. A lost leaf causes none.
