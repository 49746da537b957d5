# When a voter does its pairings

## Problem

With 40 aligned authorities of 300 voters, each host is in 15 electorates. The plain protocol has a voter check the
tally's sums before it endorses, the endorsement certificate before it commits, and the commitment certificate at the
end. Two of those three checks are on the path to a saved tally, 15 times over, on one worker.

## Options

`BenchmarkVoter` in `internal/tally`: 201 of 300 hosts, two options in use, one core of an AMD EPYC.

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

## The opener's sync

The opener syncs its motion before it sends it, for 25 ms at most. Otherwise a blackout just after an opening leaves agents
that heard of a round and no host that remembers to close it. In `first-rounds.toml` that took 1.8 ms at the median and 8 to 16 ms at p99.
