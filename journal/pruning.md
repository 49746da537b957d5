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

## Whose word each rule rests on

| Rule | Rests on | If that host lies, or has an old disk |
| --- | --- | --- |
| A slot is barred | a mark, which one honest voter has signed for slots that have passed | f liars sign nothing alone. A restored voter's mark from an ended term stops where the next term began |
| A voter signs for archivers | two receipts, and its own steady clock, open slots and tallies in force | two lying archivers get a mark over expired rounds that are a day old |
| A voter signs for its operator | the archive that it was shown | a stolen credential is one voter |
| A host deletes, with archivers | a quorum's synced mark, and two present archivers' word for each batch, under the same manifest | one liar or one lost disk leaves one copy. Two liars lose the round, unless there is an archive |
| A host deletes, without | that mark, and its own operator's archive | only that host's copy goes. The word covers only what the host held when it was given |
| Pruning passes an open slot | the manifest, the proofs, and the next term's certified start | none of these is one host's word |

## One host's own copies

Version 2 let a host delete with no mark if a quorum of the others said that they kept theirs, so that one full disk could be freed with one command. It needed two patches, for a keeper with an open slot (seed 902970 at 3189253) and for one that had
never heard of the round (found by the model). Seed 248500930 showed a third hole: the host refused a round that turned up below its own mark, and nobody else knew why, so the slot never closed.
We deleted the rule. Freeing one disk now takes `prune` on over a third of the voters.

## Changing the archivers

A mark once meant both "never close these slots" and "delete them". It says nothing of who holds them, so naming two other archivers made the old ones delete the last copies.

| Option | Verdict |
| --- | --- |
| Put the archivers' names in the mark | A new archiver still has to know when it is whole, and it cannot tell "nobody has more" from "the holder is down". Not built |
| A receipt "I hold all below N", given only after refilling from every former archiver | One dead former archiver stops all pruning, and a round that closed late under the receipt is lost. Not built |
| Ask for each batch of 256: which of these do you hold? | Chosen. It is exact, and an archiver that lacks one fetches it from the asker. At full size it is 27 requests a second to each archiver (calculated: 12,000 pairs of host and authority, 8 batches an hour), and hosts spread them over 2 s for each host of the mesh, or all would come in the minute after a mark |

Refilling from former archivers is then only for speed and for the status line. Nothing is deleted on it.

## Slots that cannot close

Three of seven died in a round, one returned, and two were revoked. Five are a quorum, but the returned one needs five others, so our first idea, "the term has no quorum left", would have missed the very case.
The test is now the recovery rule itself. We weighed marks that list exceptions, which would keep the slot overdue for ever and keep its lock. Two concurrent marks can then disagree about a slot, and every signer needs a rule for that.
We chose to let the mark pass. The cost: the lock of a stranded slot goes with it, so a tally that only a revoked host saw saved cannot be recovered afterwards. It could not be before either, unless that host came back with its key and disk.

## Learning the mark after a start

The first version (4cf59b1) had each starting voter ask every other. On 845 simulated hosts that was 150 of 176 CPU-seconds of a cold start.
Asking only when a read needs it would not do: with no reads, disks replaced one at a time would all forget. Now each mark is flooded and heads every
answer, and a starting voter asks 12 voters in one secret order for all its authorities (55a6e79). That is exact up to 13 voters. Beyond that, a host misses a
mark only if all 12 lack or hide it, and it is then the one forgetful host that readers and closers allow for.

Any 12 answers used to do, but a relay chooses which answers arrive, and could pass only those of 12 liars. Now over two thirds of those asked must answer, and the sample grows until they have. At worst that is a quorum.
With a third of the voters lying, a relay can end it early only if the secret sample is nearly all theirs: about 2 starts in 10,000 (calculated, nearly all from 17 liars among the first 24), each of which leaves one forgetful host.

Neighbours used to compare marks too, by a gossip of their own. The flood replaced it, since only voters and archivers act on a mark, and both ask voters every minute.

It first waited for a quorum besides itself. With one of four voters gone, it then said "catching up" for ever and no archiver began; a test on real hosts hung on this.

## Locks of slots that are still open

Simulated seed 7257173 at d2200cd had a voter commit, lose its disk, recover, and report no lock. The checker was right. The slot had stayed overdue for 26 s, and three disks were replaced in turn, each once the last
host had caught up. But catching up copied an open slot's motion and not its lock, which came back only through a closer's recovery. In a test with no liar, the saved round was then certified as failed.

| Option | Verdict |
| --- | --- |
| Call it the limit of one lost disk | The operator did just what the manual says. Refused |
| Say "catching up" until every open slot has been recovered | Exact, but a slot that cannot close, or lies hours ahead, would keep it so for good. Not built |
| Copy the lock with the slot, and keep it while recovering | Chosen. A higher true lock only ties a closer's hands, so the model of one slot is unchanged |

The same reading showed that no command told an operator when a host had finished. `qmesh status` now does. It does not change the exit status or readiness, since the host votes meanwhile.

## Ids of pruned rounds

An id outlives its round by up to a day, and was lost with the disks. Keeping the record for that day would prove the id, but pruning would then free nothing. Taking one peer's word would let any
voter use up ids that it can guess. So a host asks all voters, and takes what over a third list. That costs a request to each voter for every 128 rounds, and nothing while rounds are kept for a day, as by default.

## Old keys

A stolen old electorate could sign a mark over its own slots. Had hosts deleted on it, or stopped copying, it could undo genuine tallies. So a mark counts in full only if it comes
while its term is the newest. Otherwise it only stops closing and pledging, up to the successor's date.

"While its term is the newest" was judged once, on arrival. A restored voter took a thief's mark 63 years ahead, and the next term certified it anew on that voter's word. Now a mark keeps its term, and counts
only up to the next term's certified start. We tried the successor's date on paper first, but a draft may wait days for its signatures, and genuine marks of those days would have been cut back.
The simulator then showed a host with no vote, which never learns that start (seeds 5189 and 5534). Such a host does use the date. A mark alone no longer stops a host from copying either, so a false one costs no tally.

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
