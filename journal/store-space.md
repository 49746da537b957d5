# Giving disk space back, and living without a disk

## Problem

Three faults showed with real file systems. Pruning a full disk freed nothing, because bbolt keeps its free pages, so the reserve could not be
taken back and the host never voted again. A file system that turned read-only made the mapped file fault, which the store took for damage, and the
host then died trying to rename it. And a branch page that named itself sent bbolt's cursor into a loop until memory ran out, which Go cannot recover from.

## Options for space

| Option | Why not, or why |
| --- | --- |
| Copy the live rows to a new file (`bolt.Compact`) | Needs room for the copy, on a disk that is full. Not built. |
| A log-structured store such as Pebble | Its compactions need room too, and every stored folder would have to be converted. Not built. |
| Ask bbolt for each page's type, and punch holes in the free ones | `Tx.Page` is its only interface to the free list, and touches every page through the map. In a file of 393 MiB, half of it free, that took 290 ms against 0.5 ms, and it grows with an archiver's age. On tmpfs it filled every hole again: 197 MiB became 393. |
| Read bbolt's list of free pages, and punch holes | Needs no room, and reads one list. Built. |

We tried every call of bbolt 1.5.1 that touches space a second time, on files of 31, 125 and 502 MiB from which the oldest 8 MiB had been deleted. The machine was busy, so only the growth counts:

| Call | 31 MiB | 125 MiB | 502 MiB | What it frees |
| --- | --- | --- | --- | --- |
| Reading the free list by hand, not cached | 4 ms | 0.7 ms | 0.9 ms | 8 MiB, with holes |
| `Tx.Page` over the file, not cached | 1.6 s | 4.8 s | 12.8 s | The same. On tmpfs the next search fills every hole again |
| The same, cached | 0.7 ms | 2.9 ms | 17 ms | |
| `Compact` | 0.35 s, 23 MiB of room | 0.86 s, 117 MiB | 2.8 s, 494 MiB | 8 MiB, if that room is there |
| `CopyFile` | 31 MiB of room | 125 MiB | 502 MiB | Nothing |
| `DeleteBucket`, of every row | | | | Nothing: bbolt never shortens its file |
| `NoFreelistSync`: a start, cached | 10 ms | 90 ms | 267 ms | Nothing |
| `Tx.Check`, in place of our walk of the branches, cached | 5 ms | 40 ms | 136 ms | |

So each call either frees nothing, needs as much room as the live rows, or reads the whole file. The last two break "pruning frees a full disk" and "no cost grows with age".

One file for each stretch of slots would let pruning delete whole files. We did not build it. A checkpoint is one transaction over all tables, and cores rely on a disk that holds a prefix of their writes;
bbolt has no transaction across files. Space would come back only in whole files, a start would open all of an archiver's, and every released folder would need converting, with room for the copy.

With nine rows in ten deleted, the test's file takes under a quarter of its blocks. The price is 150 lines that know bbolt's file format. The same lines walk
the branch pages at each start, and find a page that is named twice. They never read a leaf, so that is about a hundredth of the file.
For an archiver that is still 3 GB of scattered reads for each year held, by arithmetic, so a start now reads at most 2,048 pages of a level, drawn at random. A loop that it misses
ends the process when it is read, and each restart draws again. Going on in the background would have held a read transaction, which keeps bbolt from growing its file.

**A trap that we fell into.** The stored list also names the pages of the tree before, which a read that began before the commit is still using. Holes were punched under such reads, and on one
thread a live row read as absent in the first checkpoint of a test. `Tx.Page` calls those pages free too. A commit now waits for the read in hand, which is at most 128 rows.

**A trap that we saw only on paper.** bbolt writes a deletion to new pages. The old reserve went wholly to new tallies, so a disk that was full to the
last block could never have been pruned. Half of the reserve is now kept until a failing write holds deletions. `pruning_frees_a_full_disk` in `.ci/check-field` fills the disk that far.

## No disk

A store that cannot be opened for a fault of the disk becomes an empty one whose every sync fails. The protocol already had to be safe with an empty disk
and with failing syncs, so this adds no rule to it. A file is set aside as damaged only if its folder takes a probe's write.

We could have opened a read-only file system read-only, and served its history. We did not: other hosts serve the same history, and it would be a third mode to test.

## When other files take the reserve's place

A runaway log takes whatever the host lets go. The host then voted again only once pruning had freed the whole 16 MiB and 2 more, which is over a day's rounds of one authority.
It now makes do with a half or a quarter, down to 4 MiB, at a start and whenever pruning has given space back. We first tried that after every write that deleted rows. But packing
outcomes into blocks deletes rows too, so a disk that was simply full would have eaten its reserve down to the floor while the host looked well.
