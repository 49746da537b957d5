# Votes on slow links under a flood

## Problem

`slow-links` on real hosts missed one round in each of two runs, always the one that opened as four hosts began to
flood. Without the flood, the p99 was 1,069 ms. The same attack in the simulator had missed nothing.

## Finding the cause

Our first guess was the share of bandwidth: junk in the round class takes half of that class from each honest link that
it meets. We moved such junk to a class of its own with the least share, and raised the rounds' share from 1/2 to 5/8
(commit 88ac110). The round was still late, at 2,124 and 2,143 ms. We kept the change, but it was not the cure.

Runs on the shared machine then became too noisy to compare. So we ran the scenario's placement on simulated nodes, without
messages, and gave each link the emulator's 16 KiB socket buffer, which the simulator lacks. Slowest round at the
attack's start, in ms:

| Variant | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| no attack yet | 810 | 770 | 970 |
| attack | 1,700 | 1,330 | 1,670 |
| attack, no socket buffer | 1,390 | 1,160 | 1,470 |
| attack without signed floods | 1,510 | 1,160 | 1,650 |
| attack with signed floods only | 1,200 | 1,120 | 1,250 |
| floods count as too many from 1/8 of their burst, not 1/2 | 1,650 | 1,360 | 1,730 |
| a burst of 2 s of the allowance, not 5 | 1,470 | 1,120 | 1,590 |
| that, and the brake | 1,410 | 1,100 | 1,410 |

There were two causes. The flooders' first burst filled every link in the mesh. And on a full link, a vote waits behind
the socket's buffer: 43 ms at 3 Mbit/s, at each hop of each trip.

## The brake

Between two stalls of a write, the buffer's level is the same, so the bytes written give the link's rate. The relay then
holds bulk to 8/9 of it. On one full link the median vote went from 57 to 9 ms, and the link's use from 100% to 90%.

The danger is to mistake a host that is short of CPU for a slow link, and to throttle a busy relay when it can least
afford it. So the brake needs several samples that agree, acts only below 8 Mbit/s, and lets go after 2 s. Receipts from
the neighbour would be more exact, but would cost frames on every link; we did not build them.

With both changes (commit 4a20459), one run on real hosts saved all 90 rounds, with a p99 of 1,599 ms.
