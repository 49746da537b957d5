# Voters share out the copies of pruned tallies

A saved tally must survive f crashes. After a day only the archivers held it, and they may be two where f is 99 (LS7).

| Option | Each voter's disk, for an authority of 300 agents | Verdict |
| --- | --- | --- |
| Demand f + 1 archivers | 25 MB | A manifest names 16 at most, and each needs 300 GB a year for 40 authorities |
| [Prune only if the archivers outnumber f](patches/prune-only-with-more-archivers-than-faults.patch) | 20 MB more a day | Built. New disks and new voters copy nothing below a mark, so the copies would still wear away |
| A third of the voters keep everything | 20 MB more a day on those | Not built. Any voter may become one, so all would need the room |
| Each run of slots stays on other voters | under 7 MB more a day | Chosen |

The sizes are the manual's 20 MB a day, times (f + 1 - archivers) / voters. They were not measured on disks. In the simulator, each of ten voters kept between 2 and 16 of 40 tallies, and each tally had exactly four copies.

**A line, and not a set.** Each run of 8,192 slots orders the voters by a hash. A host deletes once all archivers, and enough voters before it in that line, say that they hold the round under the same manifest.
Had it needed the word of a fixed set, one dead voter would have stopped a third of all pruning. Now the next in line keeps the round, and hands it back later. Former voters stand last, so a handover needs nothing of its own.

**Copying.** A voter copies its share from every archiver when a mark moves, when its disk is new, and when the voters or archivers change. That also restores the copies that version 5 deleted.
An archiver that finds no other archiver whole refills from the voters, and ends only when fewer are silent than keep each round.

**Cost.**

- That growth has no end, unless the operator runs `prune` with an archive on that voter.
- A host asks up to f - 1 more hosts about each batch of 256 rounds that it deletes.
- A read of a pruned slot with no outcome takes 4 s while one of its keepers is dead, as it does with a dead archiver. An archiver that is whole does not wait.
- If all archivers are replaced at once, dead voters can hold up the end of their refill until they are revoked.
- A manifest knows nothing of disks, so `plan` and `draft` refuse only what `--disk` tells them of.
