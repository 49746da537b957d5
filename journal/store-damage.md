# Damage that looked like a crash

**Problem.** The write-ahead log ended at its first bad record. One flipped bit therefore passed for a torn tail, and three `queued` messages behind it
vanished without a word. Looking for others of the kind found three: a log that is deleted or cut, a damaged newest root of `store.db` (bbolt then takes
the one before, silently), and a damaged key in `store.keys`.

| Option | Verdict |
| --- | --- |
| Report, and keep the records before the damage | Needed in any case. But the receiver can get no gap, since the lost record is all that named it. |
| Skip the bad record, and keep the later ones | Cores are proved against a disk that holds a prefix of their writes. A deletion could outlive the certificate that allowed it. Not built. |
| Find the flipped bit from the checksum | Mends one bit, and no bad sector. Not built. |
| A second log file | Also survives deletion, but puts a second flush of the device on every round's path. Not built. |
| Each record twice in one file, 2 MiB apart, under one sync | Built. It also mends the last record, which nothing can tell from a torn one. |

`go test ./internal/daemon/store -bench Sync/log`, before and after in turn, on a busy machine: one store's p50 went from 238–288 µs to 275–309 µs. With 200 stores at
once the p99 was 16 to 20 ms both ways, and a batch took 14 ms in place of 12. The log writes twice the blocks.
We overlooked its space: `pruning_frees_a_full_disk` failed, because the second copy had taken the 2 MiB that the reserve needed. A checkpoint on a full disk now gives the log's space back.

**Telling damage from a crash.** The log is reused, so sound records behind a bad one are usually stale. Each record now begins with the number of the checkpoint
that it follows. A later record with that number shows that the bad one had been synced. The number is written as a row, so one reader serves the logs of all releases.
Each checkpoint ends with an empty record, and the file has a fixed length, so a start can also see that either file is older or shorter than it was.

What is left: both copies of the last record damaged together look torn, and so does damage in a log that version 2 wrote.

## Rows that vanish

A checksum on a row cannot show that a flipped count or flag in a page has hidden it. Each checkpoint now stores the number of each table's keys and the sum of their checksums, and a start compares them, for tables of up to 65,536 rows.
History is larger, and peers compare it anyway. We thought that nothing else was, but a full outbox of small messages has 170,000 rows, so the mailbox's tables are counted whole. Counting only waiting messages would have been shorter, but they are useless without their streams' rows.
Flipping a bit in every used byte of a small file (`-damage.step 1`) corrected us twice: a row can turn into a bucket, and a cursor's seek finds a key that a look-up does not.

## The check on real hosts

`e2e/damage` spoils 14 kinds of file in up to four ways, before a start and under a running host: 106 cases, with ten kinds of proof stored and ten arriving. On 703455c, 25 failed. Most lost queued messages silently, one
convicted the honest host, and four ended in a panic. The rest we had not foreseen: a flipped bit in the second half of `host.key` gave a host that looked well and refused every credential, so the file now has a checksum.

## A failed commit

When bbolt's last sync fails, its new root is in the kernel's cache and perhaps not on the disk. bbolt goes on from the new root, so its next commit reuses pages of the old one.
A test that cuts the power in that commit found an empty store. The same holds after a restart, since the cache outlives the process.

Syncing again is no cure, as Linux marks a page clean once writing it has failed. Opening the file again is none either: it reads the same cache. So the store writes both root pages
back and syncs them, before the first commit after a failure or a start. And a start's first job is a checkpoint, so that no promise rests on what an earlier process may not have synced.
