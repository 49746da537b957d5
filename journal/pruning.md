# Pruning as a certified fact

## Problem

At 6679ffd a host's note that it had pruned was one number on its own disk. Three of four hosts pruned and then had their disks replaced, one at a time. The
fourth still held the slot as overdue, and its closer had a quorum certify as failed a round that had been saved. With no such host, the slot read as empty.
Pruning also needed a command on each of 800 hosts, and one stolen credential was enough on each.

## What certifies

| Option | Verdict |
| --- | --- |
| Each voter reports its own number, and a recovering host takes the (f+1)-th highest | A quorum that has synced and a quorum that answers may share just one honest host, which cannot outvote f liars. The fact must carry its own proof. Not built |
| Two archivers' receipts are the certificate | Two stolen keys could then bar every future slot, old archivers' keys would stay dangerous for ever, and a network without archivers needs something else anyway. Not built |
| A quorum signs at once | Hosts that pruned under 6679ffd may be only f+1. Not built |
| Over a third sign their claim, and then a quorum signs that it has synced that | Chosen. Receipts, an operator's archive and an old disk's number are three reasons for one claim |

Receipts are never passed on. An archiver's signed request for a mark is its receipt, and each voter holds the last from each archiver in memory.
An archiver is a host that keeps outcomes in its own store, so the simulator runs all of it, and a pruned round still reads as saved.

Marks first advanced by the hour. An idle authority then certified one every hour, and `qmesh archive` on an archiver stopped at the empty slots under the mark,
which read as archived. A mark now ends at an outcome, whose motion says that the slots before it were empty.

## One host's own copies

The strict rule is that nobody deletes without the second certificate. With it, `qmesh prune` on one host deleted nothing (our own test of the command
failed), and a single full disk could not be freed as the runbook says.

We considered letting one host's word certify a mark that only that host would act on. But archivers pass over what a mark covers, so a stolen host could have made
them skip rounds which the voters would then delete. Instead, a host may delete its own copies with no mark if a quorum of the other voters, or all of them, have just said that they keep
theirs. It notes its own claim before it asks, so hosts that prune at once count against each other, and at most a third can do this before it takes a mark.
A voter with an open slot there does not count: simulated seed 902970 at 3189253 had the only host with a record delete it, and the rest could not close the slot.
That equals as many lost disks, which refill. The rule is off where the manifest names two archivers. `model/prune.pml` does not cover it.

## Learning the mark after a start

The first version (4cf59b1) had each starting voter ask every other. On 845 simulated hosts that was 150 of 176 CPU-seconds of a cold start.
Asking only when a read needs it would not do: with no reads, disks replaced one at a time would all forget. Now every host holds every mark and neighbours
compare them, and a starting voter asks 12 voters in one secret order for all its authorities (55a6e79). That is exact up to 13 voters. Beyond that, a host misses a
mark only if its neighbours and all 12 lack or hide it, and it is then the one forgetful host that readers and closers allow for.

It first waited for a quorum besides itself. With one of four voters gone, it then said "catching up" for ever and no archiver began; a test on real hosts hung on this.

## Old keys

A stolen old electorate could sign a mark over its own slots. Had hosts deleted on it, or stopped copying, it could undo genuine tallies. So a mark counts in full only if it comes
while its term is the newest. Otherwise it only stops closing and pledging, up to the successor's date.

## What is left

A voter claims only slots that have passed without a jump since its oldest outcome. A network whose clocks were wrong from its very first round has nothing to hold them
against, and a mark made then would bar the true slots. It has no true history either, and can be made anew.

## Bytes

Four voters, a 13-byte body, and signatures that do not compress (`TestVotersStoreStopsGrowing`).

| Layout | Bytes a round |
| --- | --- |
| 6679ffd, the store's file over 106,000 rounds | 901 |
| without hashes and repeats (2864c12): key and value | 365 |
| the same in the file, with the store's 20 bytes a row, its slack, and the index of ids (calculated) | about 520 |
| blocks of 64, compressed (8a8c1a5): key and value | 299 |
| the same in the file, with the index of ids, after 43,200 rounds | 388 |

Of the 299 bytes, 272 are two signatures and three sums, which evidence needs. A table of repeated headers would have given about 410 before ids (calculated), and nothing for repeated bodies.
Our first reading of the blocks was 127 bytes, because the simulator's signatures are mostly zeros. The test now masks them with noise.

## A month

`.ci/check-month 30` at 8a8c1a5: 1,296,000 rounds on four simulated voters and two archivers, with slots of 50 ms and one voter's writes mirrored into a real store.
At the end of each day's 43,200 rounds from the second on, that voter held 54,080 rounds in a file of 33.6 MB. Both archivers held every round. It took 28 minutes of one core.
