# What keeps a calm round from the prototype

**Problem.** `floor-calm` read 2.5 times the bare prototype's p99 and 1.55 times its CPU. The aims were 1.1 and 1.0. Neither is met.

Runs on one machine had 32 virtual AMD EPYC cores and no other work. The machines lost up to 12% of their time to other tenants.

## The tail is one disk

`--trace` put 130 to 220 ms of a 440 to 550 ms round at the voters, nearly all in the two steps that sync. A sync writes three blocks: both [copies](store-damage.md) of its record, and the note of the log's end.
A round has two syncs. The prototype has one, of one write. Here all hosts share a disk, which took 35,000 writes a second while it was busy. Real hosts have one each.

| One run each | On the disk | In memory |
| --- | --- | --- |
| `floor-calm` at 7271a777: a round's time at the voters, ms | 142 | 34 |
| its p99 against the prototype's, on a noisy machine | 1,166 to 574 | 807 to 607 |
| the same at a812d0ea | 571 to 418 | 409 to 310 |
| core a host, at 7271a777 | 0.0448 to 0.0322 | 0.0416 to 0.0313 |
| at a812d0ea | 0.0402 to 0.0286 | 0.0347 to 0.0264 |
| `versus-cometbft` for 20 s at 7271a777: p50 and p99 | 93, 103 | 55, 62 |

On another machine the prototype ran the last row in 43 and 46 ms, with 0.0039 core, on the disk. There a812d0ea took 47 and 67 ms in memory, with 0.0066.

We kept all three blocks, since each shows a kind of damage, and [both syncs](round-ends.md#not-built).

## The rest is CPU

In memory, half of a round is waiting for a core. These are shares of `perf` samples of all hosts, in percent, sorted by the names in their stacks.

| | `tidewater`, 800 hosts | 8 rounds on 118 hosts, no messages | `versus-cometbft` |
| --- | --: | --: | --: |
| BLS: records, shares and sums | 23 | 41 | 23 |
| Waking up: pollers, the scheduler and Go's monitor | 15 | 14 | 21 |
| Votes' frames, and reading all links | 12 | 12 | 10 |
| Signed frames | 16 | 6 | 10 |
| Messages' ends | 15 | | |
| Rounds' own logic and history | 7 | 10 | 9 |
| Audits | 2 | 5 | 9 |
| The API | 2 | 3 | 6 |
| The store and the log | 3 | 2 | 2 |
| The collector, and the rest | 6 | 6 | 9 |

The prototype has no API, audits, history or store. Those and the rounds' logic are a fifth of the middle column, where a quarter would have to go.
Records, shares and wake-ups are the large parts. [round-ends](round-ends.md) and [two-cores](two-cores.md) list what was tried on them.

## From the save to the last voter

The aim was one crossing of the mesh and 150 ms.

| | p50 ms | p99 ms |
| --- | --- | --- |
| `versus-cometbft`, three runs, the last two on a disturbed machine | 40, 44, 55 | 52, 193, 132 |
| `floor-calm`, eight runs | 307 to 359 | 396 to 473 |
| `tidewater`, one run on machines that lost up to 65% of their time | 601 | 1,078 |

A lone round meets it. Rounds that open together do not. A record first waits a third of its round's age for the others, and then all hosts do their pairings at once.
In `floor-calm` each of those is about 150 ms, by arithmetic. Without the wait, [the slowest rounds take longer](round-pairings.md#background-was-not-enough).

## Memory

In that run of `tidewater` the busiest host peaked at 87 MiB, and the median one at 63. On our own machine 30 MiB of a host's figure is the lab's program, which its hosts share.
With 300 hosts and 20 authorities the live heap is about 8 MiB, and nothing in it takes a tenth.

## A lone decision

Milliseconds at a812d0ea, from `BenchmarkCalls` in `e2e`: the median and the worst of 9. Small is 4 hosts. Large is 300 hosts with 3,000 agents, 16 options and 2,900 bytes.

| | Small | Large |
| --- | --- | --- |
| The Go library's `Decide` | 14, 16 | 129, 190 |
| JSON: `Poll`, `Propose` and `Poll`, each on a new connection | 15, 19 | 125, 175 |
| `qmesh propose` | 36, 40 | 219, 263 |

About 10 ms of the command's time is its start. We did not find out where the rest of its 90 ms on the large mesh goes. Reading the manifest takes 2.3 ms when warm, and it does so twice.

`BenchmarkSag` in `e2e/field` times gateways, from the fall of the frequency. They wait 500 ms for it to last, by default.

| Three gateways propose | To the opening, ms | To the last trip |
| --- | --- | --- |
| 5 substations, 18 sags that each follow a restore, as it was | 1,151 to 1,910 | 1,174 to 1,939 |
| the same with [grants](claims.md#a-slot-that-two-hosts-have-yielded) | 489 to 719 | 510 to 737 |
| the first sag of those three runs, which shared their cores with a starting mesh | 608 to 641 | 824 to 1,075 |
| 100 substations, 3 sags | 481 to 656 | 585 to 781 |

That was the worst gap by far. A sag in the slot of another decision still waits for the next slot.

## Version 7

The aims were 1.25 times the prototype for both figures of `floor-calm`, and for `versus-cometbft` a p99 of 75 ms, or 0.6 of version 6's. **None is met.**
Each row is three runs in turn on 32 virtual AMD EPYC cores, with [the changes for hubs](hub-costs.md).

| | Version 7 | Against | Median ratio |
| --- | --- | --- | --: |
| `floor-calm`, p99 ms | 766, 697, 763 | the prototype's 449, 502, 446 | 1.71 |
| core a host | 0.0434, 0.0435, 0.0446 | 0.0301, 0.0308, 0.0303 | 1.44 |
| `versus-cometbft` for 20 s, p99 ms | 109, 111, 112 | version 6's 122, 128, 132 | 0.87 |

With only the first tables, another machine gave 2.24, 2.15 and 1.71 for the p99, and 1.73, 1.61 and 1.57 for the CPU. Machines differ by as much, so that is no gain of ours.

**The roofline anew,** for a host of `floor-calm`, which is in eight electorates. Times are warm, on an Intel Xeon. The counts of signatures and frames are the prototype's, and a frame's time is from the first roofline.

| | Count a period | µs each | ms |
| --- | --: | --: | --: |
| Records | 8 | 1,600 | 12.8 |
| Shares | 24 | 310 | 7.4 |
| Frames | 150 | 28 | 4.2 |
| Ed25519: checks; signatures | 230; 90 | 15; 14 | 4.7 |
| Syncs of three blocks | 16 | 48 | 0.8 |

That is 30 ms, where the prototype takes 60 and the product 87. All but the records falls within the rounds, where 300 hosts share 32 cores. So the p99 follows the CPU, and no one part of it is over a sixth.

**`versus-cometbft`** spends about 6 ms of each host's CPU within the round, which is 60 ms on its 12 cores. On the disk its voters took 28 and 36 ms of a round, and in memory 9. Linux's throttle on write-back shows in their profile.

| Tried | Result |
| --- | --- |
| Records wait their round's whole age, up to 250 ms; up to 500 | A p99 of 608 and 852 ms; 636 and 827; unchanged, 745 and 654. Nothing shows in that noise |
| Two threads for each host of `versus-cometbft` | 98 ms once, between 116 and 106 |

The smaller ideas, and why they were not built, are in [hub-costs.md](hub-costs.md#not-built).
