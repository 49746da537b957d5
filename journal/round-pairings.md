# When a voter does its pairings

## Problem

With 40 aligned authorities of 300 voters, each host is in 15 electorates. The plain protocol has a voter check the
tally's sums before it endorses, the endorsement certificate before it commits, and the commitment certificate at the
end. Two of those three checks are on the path to a saved tally, 15 times over, on one worker.

## Options

`BenchmarkVoter` in `internal/format/tally`: 201 of 300 hosts, two options in use, one core of an AMD EPYC.

| When | Before the save | In all |
| --- | --- | --- |
| at each step | 2 checks | 3.05 ms |
| sums with the endorsements at step 3, commitments at step 4 | 1 check | 2.58 ms |
| everything at step 4 | none | 2.03 ms |
| everything at step 4, 15 rounds in one check | none | 1.63 ms a round |

Only the last two were built as protocol; the first two are the same claims, timed in those groups.

Putting off the sums is safe if a lock with wrong sums counts as no lock. Putting off the endorsement certificate looked
unsafe: a rogue opener could keep the true certificate, hand out a spoiled one, collect commitments, and then show a
"saved" record while the closers find no lock and fail the slot. The way out is to make the commitment cover the
certificate's bytes. A valid record then proves that a quorum synced a valid lock, although none of them had checked it.
`TestCommitmentsToAFalseCertificateCannotBeUsedWithTheTrueOne` plays that attack. Closers' calls are still checked at
once, since several closers may be at work and a voter keeps one lock.

## Background was not enough

Step 4 ran as a background job from the start, and the guess was that this settled it. It did not: the background worker
competes for the same cores as the urgent one, and as the other hosts on the machine. The checks of near authorities' rounds
slowed the far ones, which are the p99.

Now records wait, for a tenth of a deadline at most, until the host has heard the end of its other rounds, and are
checked together. On `grid30` with 15 authorities of 30 hosts, pinned to 15 cores of a busy machine, runs alternating:

| | p50 to a tally, ms | p99 | p50 until the last agent knows | CPU-ms a round |
| --- | --- | --- | --- | --- |
| at once (d72a09f has this) | 149, 137, 143 | 237, 200, 199 | 209, 199, 200 | 200, 193, 200 |
| held and batched (9db9830) | 123, 121, 130 | 153, 152, 177 | 237, 226, 238 | 167, 165, 167 |

The price is that agents on voting hosts learn about 30 ms later. A host in one electorate never waits.

## A fixed wait was not enough either

With 15 authorities of 300 hosts on 32 cores, BLS was 48% of all CPU, and the rounds took longer than the tenth of a deadline.
The wait ran out in the middle of the burst. In `first-rounds.toml` a host is in two electorates on average, so many never waited, and their
pairings slowed *other hosts'* rounds. Holding every record for 200 ms showed what there was to gain: p99 went from 672, 712 and
600 ms to 475, 484 and 432. But that makes every voter of a calm network wait for nothing.

| Option | Result |
| --- | --- |
| A low priority for the background thread | Not built. It would hold Go's one processor while it waits for a core, and a thread cannot raise its priority again. |
| The kernel's count of runnable tasks | Not built. A container sees the whole machine's, and would always wait. |
| Wait while one timer rings late (2b0abc5) | No gain: 216 / 308 ms before, 204 / 354 after. At the burst's peak the median timer was 1 ms late, but a quarter were on time, and one was enough to start. |
| Each record renews the wait for the host's other rounds, up to a third of the time left (acb284b) | 15 rounds of 300 hosts: 682 / 1,215 ms before, 385 / 474 after. One run each, on a shared machine. |
| And then wait until four timers in a row ring on time (f6ef350) | In a profile of `first-rounds.toml`, the pairings moved out of the first 200 ms. |

We kept the last two. The timers then needed two limits. With one authority, the voters of `versus-cometbft.toml` waited 50 ms for each
other, and no round gained. Under a steady load of messages some timer is always late, and voters learned of a 109 ms round after
735 ms. So a network with one authority does not probe, and nobody probes for longer than the round itself took.

All changes from de29cd9 to 5fc70a0 together, twice in turn on a 32-core machine with nothing else on it. Runs are of 10 s, with no events:

| | p50 / p99 to a tally, ms | p99 until the last agent knows | CPU-ms a round |
| --- | --- | --- | --- |
| 15 rounds of 300 hosts, before | 866 / 1,351; 921 / 1,431 | 1,556; 1,534 | 2,848; 2,797 |
| after | 598 / 743; 586 / 736 | 1,228; 1,232 | 2,155; 2,124 |
| `first-rounds.toml`, before | 402 / 681; 361 / 746 | 725; 775 | 477; 475 |
| after, at da0a284 | 323 / 441; 312 / 455 | 815; 734 | 431; 394 |

## What a claim costs

A record has four claims if two options are in use. Their parts, in µs on one quiet core:

| Part | Before | Now |
| --- | --: | --- |
| a Miller loop, in a batch of 8 | 135 | the same |
| adding up the keys of 201 of 300 hosts | 60 | 10 if a recent sum differs by 10 hosts |
| decoding the sum, and its subgroup check | 39 | the same |
| the random weight, on the hash | 23 | the same |
| the same weight, on the sum | 23 | 5 to 14, as one multiplication for the batch |

Much the same hosts make up each quorum, so a roster keeps its last four sums and begins from the nearest. The opener used
to decode its 201 shares after the last had come: 2.0 ms on the round's path, three times. It now decodes each as it comes, which
leaves 0.06 ms (`BenchmarkOpener`).

Two savings were left alone. If the opener waited until all its endorsers had committed, the two certificates would share a Miller loop:
by arithmetic 3% of a host's CPU, for a second form of each record and a later step 4. And without weights and single subgroup checks a
record would be about a fifth cheaper, but errors in two sums could cancel, which is the spoiled lock above.

## The opener's sync

The opener syncs its motion before it sends it, for 25 ms at most. Otherwise a blackout just after an opening leaves agents
that heard of a round and no host that remembers to close it. In `first-rounds.toml` that took 1.8 ms at the median and 8 to 16 ms at p99.

## Slow rounds

In a profile of 800 slow hosts under attack, records' checks took 8% of all CPU, and a batch held about one record. Rounds counted as opened together only within 62 ms, and the record of a late round never waited.
Both now go by the round's age. In two plays under attack, a batch grew from 1.15 to 1.27 checks, and from 1.31 to 1.58, closers' checks included. Calm ones stayed at 4.3. Rounds in time did not change beyond the noise.
Batching can gain little: the final exponentiation and the one shared pair are 2.7% of that profile.
