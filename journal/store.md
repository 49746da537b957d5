# A write-ahead log in front of bbolt

**Problem.** A commitment leaves a host only after a sync, so the sync is on every round's path, and messages need
two more each. bbolt syncs twice a commit (pages, then the root), and rewrites a page for each level that it touches.
Messages are stored and deleted within a second, which is the worst case for a B-tree.

**Options.**

1. bbolt alone, with one commit for each batch of events.
2. One log file that is reused from its start, a table in memory, and a checkpoint into bbolt every 2 MiB. A row that
   is put and deleted between checkpoints never reaches bbolt.
3. Pebble. Not built. It is option 2 off the shelf, but treats a failed log write as fatal, and a host must outlive a full disk.

Both 1 and 2 are in the code, since a checkpoint is a bbolt commit. `go test ./internal/daemon/store -bench Sync -benchtime 100x
-count 3` saves 600 bytes on each of 1 or 200 stores at once, on one virtual disk, with other work on the machine:

| Stores | Log, p50 | Log, p99 | bbolt, p50 | bbolt, p99 |
| --: | --: | --: | --: | --: |
| 1 | 0.21 to 0.23 ms | 0.7 to 0.9 ms | 0.68 to 0.74 ms | 1.8 to 6.8 ms |
| 200 | 1.1 to 2.8 ms | 5.6 to 9.5 ms | 5.4 to 12 ms | 53 to 128 ms |

**Choice.** The log. At 200 hosts a disk, bbolt's p99 alone would be a third of the 400 ms goal.

**What was dropped on the way.** The first sketch had two log files, so that a checkpoint could run beside appends.
One file and one job at a time is much simpler, and it gave the answer to failed syncs for free: after any failure
nobody knows what the log holds, so the next job is a checkpoint, which writes everything and voids the log by changing
its salt in the same commit. The price is that one sync in each 2 MiB waits for a bbolt commit.

**Damage.** bbolt has no checksums, and meets a bad page with a panic or a fault. Each row therefore carries a CRC, every
access runs under `recover`, and a file that fails is set aside, never deleted. That is safe only because the protocol
already treats every disk as possibly old.

## What one sync costs

`BenchmarkLoneSync` saves 600 bytes every 15 ms on one thread, on a busy virtual machine. Its own sleep and the hand-over take 179 µs of processor time.

| Each by itself | µs |
| --- | --: |
| As it is | 481 |
| No note of the log's end, so two pages in place of three | 466 |
| No check that the files are still there | 431 |

Both guard against a silent loss, so both stay. By a profile, `fdatasync` is a quarter of the whole, and Go's monitor thread a fifth: any blocking call wakes it, and it then polls every 20 µs.
The log already overwrites blocks that it has, so no sync changes metadata after its first lap. What is left to gain is fewer syncs.

**Pages.** The log grew by writes of 64 KiB, and was read whole at a start. Linux then cached it in large pieces, and charged each sync for a whole one: 65,536 bytes against 4,260 in a bare loop.
It now grows a page at a time, and drops its cache after the start. That mends the kernel's count. We did not measure whether the device gets less.
