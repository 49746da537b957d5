# Where a round's CPU goes

**Problem.** A bare prototype runs Tidewater's calm rounds on 82 ms of CPU a host a period, and 703455c took 151. We expected most of the gap to be the event loop: goroutines for each link, and wake-ups.

## The counts

Tidewater's rounds without messages, on 320 cores. Counters on all hosts gave 186 frames and 293 signature checks a host a period, against the prototype's 190 and 259. So the counts are
at its level, and the gap is in what each costs. A system-wide `perf` of one machine, which adds about a quarter, shared out a host's time like this:

| | Share |
| --- | --: |
| Checking records: pairings, sums of keys | 20% |
| Checking Ed25519 signatures | 14% |
| Signing shares | 13% |
| The relay: decoding, queues, blocks | 12% |
| Writing and reading links, with the kernel and TLS | 11% |
| The scheduler, its monitor and the loop | 10% |
| The rules of rounds | 5% |
| Agents and their API | 5% |
| The store | 3% |
| Signing blocks, collecting garbage, audits, the rest | 7% |

All 40 rounds open at once, and a machine's cores are then about 70% full for 500 ms. So a calm round's time is mostly that CPU, shared among the cores.

## Each change by itself

| Change | Gain | Kept |
| --- | --- | --- |
| [Near replies wait](reply-hold.md) | 10% of the rounds' CPU, and 14% of p99 | yes |
| [A split of full width, for circl](seat-keys.md) | a share takes 285 µs, not 530. It wins back most of what the fix for timing had cost | yes |
| [The relay on the tick](bulk-tick.md) | none | yes, for its simplicity |
| [Fewer, larger bundles](junction-flood.md) | 8% of the worst period under attack | yes |
| The loop naps for 1 ms, or 2, when it wakes often | none: 0.0755 and 0.0770 core, against 0.0760 | no |
| Short jobs do not wake the scheduler's monitor | none: 0.0760 against 0.0742. Syncs wake it anyway | no |
| Nothing rides behind a vote in its frame | none that we can show. Over 16 seeds of `attacks-on-thin-links` it missed 8 rounds, as many as before. 703455c missed 2 | no |
| Packets ride behind 256 bytes of votes, not 512 | none that we can show | yes: see below |
| Frames of bundles take no riders either | 6 to 7 missed on those seeds | no |

The naps were a cheap trial of one loop that polls its sockets. They gained nothing because frames come to the mean host less often than once in 2 ms, so there is nothing to gather.
We did not build that loop. It could save part of the 10% in the scheduler, and none of the kernel's work. For messages alone, links and scheduler are 31%, and it may be worth more there.

The 256 is no finding. With 512 one kept case on thin links missed a round, and with 0, 200, 320 or 400 that or another kept case or test failed.
The cause was [the order in which a link served its classes](fair-queues.md#classes-in-order).

Tables for neighbours' keys came later: see [fixed-costs.md](fixed-costs.md).

## What is left

Under attack the mesh stood at an edge: late rounds need closers, closers' replies swelled the flood, and more rounds were late. [Smaller replies](flood-bytes.md) and [threads for busy junctions](threads.md) moved that edge.

Calm rounds are where they were. In `versus-cometbft` a host sends 25 frames a period: 10 with replies, 5 with calls, and 10 for audits and reports. Shares and records take 10% of its time, and no other part over 10%.
A relay that waited for all its children could save up to 7 of those frames. We have not tried that.
