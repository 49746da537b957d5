# Where a round's time and a host's CPU go, at full size

This is the starting point for work on speed. It is one run of 39a39f3f, which has neither the budget nor any change to the vote path since e5688a2.

    qmesh-lab run scenarios/half-droppers.toml --dilate 80 --trace --profile --log-budget 16 \
        --set warmup=2s --set duration=10s --set event.1.at=4s --set traffic.expiry=3s --out out

It took 33 minutes and about 30 GB, on four cores of a busy virtual machine. Two periods were calm, and three attacked.
Of 200 rounds 186 were saved in time, and so were all 167 that were owed. All 10 million messages arrived.

**Trust the ranks more than the sizes.** [Slow time](slow-time.md) reads CPU about 1.4 times too high, and so `work` too. The four cores were 84% full in the worst period, and waits for them added 37% to the work, mostly as `queue`.
The run lies within the comparison of history that follows a start.

## The time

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

## The CPU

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

## What to take first

These are readings of the tables. None has been tried.

1. **Frames.** Links, the scheduler, the relay, frames' signatures and blocks are 49% of the CPU, and 56% on the busiest hosts. Per-hop `queue` and `work` follow them: 37% of a calm round.
2. **The voter's wait under attack.** It grows from 18 to 87 ms a step. The gap between a voter's bundles is the likely cause.
3. **The opener's wait after a quorum.** It grew from 23 to 234 ms as the attack went on. In each of the five slowest rounds that finished it was about 1 s or more, and at least half of the round.
   In the slowest, all of it came after the ballots. Guess: a close vote waits for deciding ballots that are behind the droppers. Clear votes had a p99 of 1,246 ms, and close ones 1,775.
4. **The flood's way.** It is 30 hops longer in a round than the tree, and each of its hops takes 7.4 ms, not 4.0. `hold` is 2.6 of the difference of 3.4. A tree that avoids a fixed set of droppers would end this, and the second item.
5. **The first timeout** is 350 ms, and is paid almost only once.
6. **Bundles' signatures** matter on the busiest hosts alone, where they are an eighth of the CPU.

A guess that this run does not bear out: that a vote waits about 8 ms at an ordinary hop. At a server's speed, a calm hop takes under 4 ms with its wire. Only hubs and flooded replies come near 8.
`field-hardware` has not been traced at full size.
