# Where a round's time and a host's CPU go, at full size

The main job is `field-hardware`: 800 slow hosts, of which 30 central ones drop half of the votes. **A clear round takes about 2.5 times the limit, and the goal of twice is missed.**

All runs had one machine of 32 AMD EPYC cores. Times are ms from the scheduled opening.

    git apply journal/patches/phases-of-a-round.patch      # on version 7; only for the traced runs
    go build -o probe/lab ./cmd/qmesh-lab
    bash probe/run SEED SLOWDOWN [--profile]

That runs 10 s with `--dilate 10`, the attack from 2 s, and messages that expire after 5 s. [Slow time](slow-time.md) reads CPU about 1.4 times too high, so a slowdown of 3.5 stands for the scenario's 5.

## Version 8

One traced run of cd4e2a72 at 3.5, with seed 541, missed none of 153 winnable rounds. Clear votes took 1,026 ms at p50 and 1,647 at p99, and the slowest close one 1,871. The machine lost 7% of its busy time to others.
The limit and the method are those of the sections below, which are of version 7. Cells say when half, 90% and the last had finished.

| Phase | Calm | Attacked, typical of 114 | Its slowest 1% |
| --- | --- | --- | --- |
| The limit | 155 | 425 | 461 |
| The motion reaches voters | 58, 78, 99 | 100, 142, 167 | 336, 364, 388 |
| Ballots reach the opener | 128, 165, 200 | 263, 451, 589 | 534, 653, 1,021 |
| The tally leaves | 165 | 485 | 1,142 |
| Endorsements reach the opener | 277, 319, 359 | 758, 885, 1,042 | 1,348, 1,489, 1,544 |
| Commitments reach the opener | 415, 450, 489 | 1,124, 1,259, 1,362 | 1,685, 1,858, 1,907 |
| **Saved** | **442** | **1,221** | **1,841** |
| Voters' agents know | 683, 729, 776 | 1,447, 1,570, 1,695 | 2,077, 2,168, 2,258 |

| The mean round waited for | Calm | Attacked | Slowest 1% |
| --- | --: | --: | --: |
| The wire | 141 | 234 | 276 |
| Queues before a loop, and its work | 154 | 347 | 388 |
| Holds at relays and junctions | 15 | 147 | 125 |
| Voters | 58 | 234 | 183 |
| The opener | 50 | 181 | 568 |
| Opening, and the first timeout | 19 | 103 | 282 |

Under attack, hosts computed for 55% of the time, were on disk alone for 8 and waited for 37. The mean link was sending for 9%. The busiest 40 computed for 96%, and their loops were 93% full.
The last ballots took 371 ms to come back, against 137. They came by floods (83%, against 37) over longer ways, from hosts no busier than the rest. Of the last to know, 58% were hubs.

**The typical attacked round still takes 2.9 times the limit, and a clear one 2.4.** What stands in the way is [as before](#what-stands-in-the-way-of-twice-the-limit), with one guess ruled out: [free writes would gain rounds nothing](cheaper-hops.md).
Beats and holds are 381 ms, and only an end to the floods would remove them. Reports of links that lose replies might do that, and were not built.

## The limit

| The median round | Calm | Attacked |
| --- | --: | --: |
| Three round trips to the nearest quorum, on links of 2 ms; when attacked, through no dropper | 120 | 360 |
| Two syncs of 10 ms | 20 | 20 |
| 0.25 ms at each hop: an estimate of 50 µs on a server, times five | 15 | 45 |
| **The limit** | **155** | **425** |
| Measured, untraced, at 3.5: clear votes; close ones | | 1,023 to 1,071; 1,348 to 1,417 |
| Measured, traced: at 1; 3.5; 5 | 351; not kept; 627 | 1,020; 1,415; 1,853 |

The first row is computed for each round from the graph. The untraced medians include one calm period in five.
These droppers let half through, so a round can beat 360: the replies that decided spent 232 on the wire. The limit is that of a design which relies on no dropper.

## The phases

These are the attacked rounds that had an honest quorum, close votes included. Each cell says when **half, 90% and the last** of the connected voters' hosts had finished.
"Typical" is the median of each figure, over 114 rounds at 3.5 and 105 at 5. The slowest 1% is the mean of two rounds, both close votes.

| Phase | Typical, at 3.5 | Slowest 1%, at 3.5 | Typical, at 5 | Calm, at 5 |
| --- | --- | --- | --- | --- |
| Opening: the motion leaves | 23 | 23 | 36 | 20 |
| The motion reaches voters | 111, 167, 202 | 102, 149, 185 | 168, 245, 295 | 75, 112, 140 |
| Ballots leave | 145, 204, 260 | 138, 174, 224 | 192, 275, 409 | 104, 139, 204 |
| Ballots reach the opener | 323, 533, 699 | 326, 566, 775 | 450, 729, 890 | 181, 229, 292 |
| The tally leaves | 552 | 1,078 | 748 | 243 |
| Endorsements reach the opener | 903, 1,035, 1,149 | 1,449, 1,550, 1,602 | 1,127, 1,313, 1,454 | 401, 450, 519 |
| The call to commit leaves | 1,026 | 1,561 | 1,288 | 437 |
| Commitments reach the opener | 1,306, 1,416, 1,527 | 1,927, 1,999, 2,069 | 1,682, 1,850, 1,959 | 588, 633, 684 |
| **Saved: the proposer knows** | **1,415** | **2,104** | **1,853** | **627** |
| The outcome reaches voters | 1,500, 1,533, 1,575 | 2,136, 2,176, 2,211 | 1,943, 1,978, 1,994 | 675, 697, 720 |
| Voters' agents know | 1,771, 1,863, 1,972 | 2,330, 2,412, 2,520 | 2,221, 2,315, 2,430 | 1,041, 1,127, 1,220 |

The long tail is 35 to 170 ms in each phase of a typical round. A step needs only two thirds, so it seldom waits for that.
The run at 3.5 was also profiled, and its machine was disturbed: clear votes took 16% longer than in the untraced run of its seed. At 5 the slowest rounds were never saved.

## What hosts did

Per cent of the time from the opening until 90% of the voters knew, or the period ended, under attack. The emulated processor and disk counted it. Hubs are the busiest 40 hosts.

| | All, at 3.5 | Hubs, at 3.5 | All, at 5 | Hubs, at 5 | All, at 1 | Hubs, at 1 |
| --- | --: | --: | --: | --: | --: | --: |
| Computing, on at least one core | 54 | 95 | 61 | 98 | 21 | 44 |
| On disk, and not computing | 8 | 1 | 6 | 0 | 17 | 14 |
| Waiting | 38 | 4 | 33 | 2 | 62 | 42 |
| Beside those: the mean link is sending | 8 | 13 | 7 | 10 | 9 | 15 |
| The loop's own thread is at work | 41 | 90 | 49 | 96 | 16 | 32 |

Of the hubs' CPU, links with their TLS take 21%, junctions 16, the relay 16, signatures of rounds 9, the runtime and its collector 13, and the lab's emulation 11.

The trace says what a round waited for. It follows the reply that completed each quorum, over about 120 hops. These are means.

| | At 3.5 | Its slowest 1% | At 5 | At 1 |
| --- | --: | --: | --: | --: |
| The wire | 232 | 269 | 235 | 233 |
| Queues before a loop, and its work | 396 | 419 | 566 | 159 |
| Held at relays and junctions | 213 | 267 | 338 | 147 |
| Voters: the agent, signing, a sync, the beat of bundles | 289 | 336 | 269 | 280 |
| The opener: further ballots, sums and checks | 217 | 746 | 276 | 165 |
| Opening, the first timeout, and rounds with no quorum | 92 | 23 | 170 | 72 |

## Why the last were last

All hosts are alike, and none but the droppers has a fault. These are means at 3.5.

| | The first 90% | The last |
| --- | --: | --: |
| A ballot: the honest way's wire, one way | 40 | 64 |
| its way back to the opener | 156 | 434 |
| it came by a flood; its host is a hub | 39%; 5% | 91%; 9% |
| An outcome: its way to the host | 79 | 102 |
| from there to the agent | 193 | 421 |
| its host is a hub | 4% | 61% |

- **The last ballots wait for others.** They come from far behind the droppers, by floods, from hosts that are no busier than the rest.
- **The last to know have more work.** They are hubs, where the outcome lies for 0.4 s. At a slowdown of 1 only 2% of them are.
- **The slowest rounds are close votes.** The opener waited 300 ms beyond the last ballot that came. We did not trace for what; the deciding ballots of hosts that are cut off would explain it.

## What stands in the way of twice the limit

Twice is 850 ms. **Faster hosts alone do not reach it:** at a slowdown of 1, with hubs idle for two fifths of the time, the typical attacked round still takes 1,020.

1. **Waits by the clock.** Voters cost 280 ms at any speed, against about 80 when calm, and holds 147 on idle hubs. Together that is the whole limit again. [Each shorter beat was worse](full-size-runs.md) on slow hubs.
2. **The hubs' one loop.** It is 90% full, and queues and holds grow by 300 ms from 1 to 3.5, and by 600 to 5. No part is over about a fifth of its work, so only fewer frames and parcels would help.

So the beat cannot shrink until hubs have less to do. A tree that stays off the droppers would end both.

Not measured: what an idle host waits for, other than by the trace; how `voter` divides; true time, which [has its own runs](full-size-runs.md).

## Against version 6

The builds ran in turn, on seeds 91001 to 91003 at 3.5, and 92001 to 92003 on another machine at 5, where version 7 was traced.

| Slowdown | Build | Winnable rounds missed, of about 150 | All saved, of 200 | Clear: p50 | p99 | Close: slowest | Last voter, p99 s | Messages in 5 s, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3.5 | d3151040 | 0, 0, 0 | 178, 182, 181 | 1,168, 1,157, 1,207 | 1,660, 1,614, 1,581 | 1,940, 1,789, 1,814 | 9.0, 6.4, 8.7 | 98.3, 99.1, 98.4 |
| | Version 7 | 0, 0, 0 | 170, 169, 171 | 1,042, 1,023, 1,071 | 1,425, 1,441, 1,443 | 1,777, 1,766, 1,897 | 10.7, 9.0, 9.2 | 97.0, 98.1, 97.1 |
| | traced, profiled | 3 | 167 | 1,213 | 1,615 | missed | 11.4 | 95.1 |
| 5 | d3151040 | 97, 97, 55 | 43, 51, 105 | missed, missed, 1,681 | missed | missed | 15.6, 15.6, 14.6 | 95.8, 96.2, 97.5 |
| | Version 7 | 91, 42, 57 | 52, 122, 102 | missed, 1,644, 1,760 | missed | missed | 15.6, 13.6, 13.5 | 82.2, 82.6, 80.2 |
| 1 | Version 7, traced | 0 | 169 | 782 | 1,271 | 1,719 | 9.6 | 100 |

- At 3.5, clear votes are 11% quicker. But fewer of the rounds that were not winnable are saved, fewer messages arrive, and the largest host takes 187 to 189 MiB, not 125 to 146.
- **At 5 the builds cannot be told apart in rounds.** That machine waited for its physical cores: 2,179, 1,387 and 64 core-seconds in version 6's turns, and 737, 175 and 113 in version 7's. At 3.5 it was 5 to 27, and 417 in the traced run.
- Every run but the last gave up messages that had room. None gave a wrong or lost tally, or quarantined an honest host. Two of version 6's at 5 left slots with no outcome.
- "Last voter" includes failed rounds. A saved tally reached the last voter within 0.65 s of the first agent at 3.5, against 0.8 to 3.0 s.

Spread authorities came to [wait amid floods](peaks.md) after those runs. That change was timed by itself at a slowdown of 4, for 6 s under attack, on seeds 93001 to 93003:

| | Winnable rounds missed, of about 86 | Clear: p50 | Messages in 2 s, % | Core-seconds that the machine waited |
| --- | --- | --- | --- | --- |
| Before | 19, 2, 7 | 1,692, 1,481, 1,518 | 68, 68, 65 | 126, 25, 19 |
| With it | 0, 1, 0 | 1,473, 1,446, 1,313 | 69, 70, 75 | 4, 4, 1 |

It shows no cost. The gain may be the machine's. The second run without it left one slot with no outcome.

## Small meshes, in true time

| | d3151040 | Version 7 |
| --- | --- | --- |
| `versus-cometbft` on 12 cores: p50 | 103, 111, 103 | 99, 103, 97 |
| p99 | 117, 133, 135 | 124, 125, 111 |
| CPU-ms a round | 1,842, 2,054, 1,840 | 1,889, 1,982, 1,926 |
| `floor-calm`: p99 | 733, 712, 654 | 753, 729, 808 |
| that over the prototype's | 1.91, 1.72, 1.60 | 1.70, 1.88, 2.19 |
| CPU over the prototype's | 1.49, 1.48, 1.50 | 1.53, 1.48, 1.48 |
| `floor-messages`: p99 | 243, 230, 224 | 230, 237, 230 |
| CPU over the prototype's | 2.71, 2.97, 2.82 | 2.84, 2.67, 2.73 |

Nothing gained beyond the spread, and `floor-calm` may have lost. The goals of 75 ms, 1.25 times and twice are all missed. [The baseline](baseline.md#against-version-7) is quicker than either.

## Earlier: `half-droppers`, at a server's speed

It is one run of 39a39f3f, which has neither the budget nor any change to the vote path since e5688a2.

    qmesh-lab run scenarios/half-droppers.toml --dilate 80 --trace --profile --log-budget 16 \
        --set warmup=2s --set duration=10s --set event.1.at=4s --set traffic.expiry=3s --out out

It took 33 minutes and about 30 GB, on four cores of a busy virtual machine. Two periods were calm, and three attacked.
Of 200 rounds 186 were saved in time, and so were all 167 that were owed. All 10 million messages arrived.

**Trust the ranks more than the sizes.** [Slow time](slow-time.md) reads CPU about 1.4 times too high, and so `work` too. The four cores were 84% full in the worst period, and waits for them added 37% to the work, mostly as `queue`.
The run lies within the comparison of history that follows a start.

### The time

The trace follows, in each step, the reply that completed the quorum. These are ms of the mean round.

| | Calm | First attacked period | Later | Slowest tenth |
| --- | --: | --: | --: | --: |
| **All** | **348** | **1,289** | **1,129** | **1,923** |
| Hops | 68 | 97 | 99 | 71 |
| `voter`: the agent, signing, a sync, the gap between bundles | 54 | 256 | 262 | 380 |
| `opener`: from the quorum's last reply to the next call | 23 | 93 | 214 | 459 |
| `wire` | 138 | 194 | 200 | 142 |
| `queue`: until the next host's loop has checked the frame | 62 | 126 | 128 | 67 |
| `hold`: pacing at relays | 1 | 134 | 110 | 78 |
| `work`: the rest of that batch | 67 | 75 | 87 | 52 |
| `timeout`: until the opener lists the missing | 0 | 350 | 34 | 268 |
| Rounds that found no quorum, to their deadline | 0 | 59 | 89 | 472 |
| `opening` | 3 | 2 | 5 | 4 |

| The mean hop, ms | Wire | Queue | Work | Hold |
| --- | --: | --: | --: | --: |
| A call | 2.0 | 0.7 | 0.9 | 0.0 |
| A reply up the tree | 2.0 | 1.1 | 0.9 | 0.0 |
| A flooded reply | 2.0 | 1.9 | 0.9 | 2.6 |
| Any packet, to the two slowest hubs, of 9 links each | 2.0 | 3.1 to 4.0 | 3.4 to 4.1 | 1.7 to 1.9 |

A saved tally reached the last voter 295 ms after the first agent had it, and 422 at p99. A bare round trip to a quorum is 92 ms. A failure took 3.3 s from the opening, and 6.1 at worst.

### The CPU

Per cent of all hosts' profiles, and of the busiest 40. Each sample counts once. The mean host used 0.245 core, and the busiest 0.76.

| | All | Busiest |
| --- | --: | --: |
| Links: TLS and sockets, with their emulation | 14.0 | 16.6 |
| The scheduler | 13.2 | 14.6 |
| The relay: decoding, queues, floods | 9.9 | 12.6 |
| Checking frames' signatures | 7.8 | 7.9 |
| Checking records and certificates | 7.6 | 3.5 |
| The store | 6.6 | 2.7 |
| Junctions: checking bundles; the rest | 5.6; 0.9 | 12.3; 2.2 |
| Messages | 5.0 | 3.9 |
| Signing shares | 4.8 | 2.1 |
| The lab's slow processor and trace | 4.7 | 4.1 |
| Building and signing blocks | 4.1 | 3.9 |
| Audits and watching | 2.9 | 2.4 |
| The loop and its timers | 2.8 | 2.3 |
| The API | 2.8 | 1.8 |
| Collecting garbage | 2.6 | 2.8 |
| The rules of rounds, trees and routes | 2.2 | 2.7 |
| History; the message log; the rest | 1.3; 0.7; 0.5 | 0.6; 0.8; 0.4 |

The median host wrote 1.7 MB a second in blocks, and 5.4 by the kernel's count.
