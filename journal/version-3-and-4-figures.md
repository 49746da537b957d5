# The figures of versions 3 and 4

[Performance](../docs/performance.md) has those of the present release.

## Method

Every host is a real process, built with Go 1.26. Hosts, agents and emulated links share the cores, so times include waiting for one.
"p99" is the time from a round's scheduled opening until its proposer has the saved tally. A missed round counts as the deadline. "Last voter" is the time until every connected voter has the tally.

The figures after the next section are of version 3: of a650766, or of a commit just before it with the same path for votes and messages. Full-size runs had 40 virtual machines of 8 AMD EPYC cores, with [`--machines`](../docs/dev/lab.md), and each row is one run.
Such machines lose some of their cores' time to others. "Worst machine" is the most that one of the 40 lost, and it decides much of a run's result.

The **floor** is a bare prototype of the rounds, which ran on the same machines. It has no agents, audits or closers, and wastes 0.027 core in place of messages.

## Version 5 at full size, before its speed work

Only the first two rows ran in turn with version 4, for 20 s each. The third is of a build that held floods back less, on slower machines.

| Scenario | Owed rounds missed | Core a host, worst period | Version 4 |
| --- | --- | --- | --- |
| `half-droppers` | 2 of 302, with a p99 of 1,577 ms | 0.190 | 6; 0.204 |
| `slow-relays` | 0 of 312, with a p99 of 1,775 ms | 0.166 | 4; 0.178 |
| `tidewater` | 0 of 600, with a p50 of 503 ms and a p99 of 1,107. The median host wrote 413 kB/s | 0.141; 0.128 in the mean | |
| `stall-and-recover`, on 128 cores | 284 of 779. It saved 542 rounds, and 924 with no stall | | |
| `field-hardware` | 146 of 193 | 0.134 | |

[Five attacks](bugs/KL5-missed-rounds-at-full-size.md) on the third row's build and machines each missed 23 to 604 rounds.

## The full load, with no attack

`tidewater`, for 30 s: 800 hosts, 40 rounds every 2 s, and 5,000 logged messages a second a host. Both runs kept every promise, and delivered every message.

| | Worst machine | Saved in time | p50 ms | p99 ms | Last voter, p99 ms | Core a host | Busiest | Message p99 ms |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| first run | 51% | 600 of 600 | 501 | 1,140 | 1,488 | 0.115 | 0.46 | 666 |
| second run | 11% | 600 of 600 | 424 | 515 | 757 | 0.102 | 0.37 | 224 |
| the floor, after the first | | 80 of 80 | 292 | 490 | | 0.074 | 0.13 | |

## Under attack

None of these runs gave a wrong tally, lost a message or quarantined an honest host. Only the first refused messages that had room: 812 of them.

| Scenario | Worst machine | Saved in time | Owed rounds missed | p99 ms | Core a host, worst period | Busiest | Messages delivered |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `half-droppers` | 30% | 696 of 800 | **3** of 577 | 1,713 | 0.212 | 0.72 | 99.9% |
| `half-droppers`, seed 3580736 | 16% | 728 of 800 | 0 of 591 | 1,587 | 0.209 | 0.64 | 100% |
| the floor, under the same attack | | | 0 of 204 | 1,380 | 0.127 | 0.32 | |
| `thirty-central` | 42% | 590 of 800 | **70** of 607 | 2,000 | 0.223 | 0.65 | 94.3% |
| the same again | 10% | 666 of 800 | **7** of 608 | 1,921 | 0.213 | 0.61 | 94.3% |
| `slow-relays` | 10% | 788 of 800 | **1** of 635 | 1,705 | 0.178 | 0.65 | 100% |
| `long-chains` | 19% | 991 of 1,000 | **6** of 993 | 1,801 | 0.260 | 0.61 | 99.0% |
| `fifty-colluders` | 10% | 795 of 800 | 0 of 789 | 1,098 | 0.219 | 0.75 | 95.9% |

`stall-and-recover`, for 30 s on its 128 cores, saved **none** of 600 rounds, and delivered 58% of its messages. The cores were too few from the start, before the stall.

## On one machine

A 32-core virtual machine ran nothing else, and each scenario ran three times. During the third turn the machine waited for its physical cores 60 times as long as in the others.

| | p99 ms | Core a host | Times the floor's p99 | Times its CPU |
| --- | --- | --- | --- | --- |
| `floor-calm`: rounds alone | 567, 546, 724 | 0.039, 0.039, 0.043 | 1.42, 1.45, 1.75 | 1.42, 1.48, 1.65 |
| `floor-attack` | 1,331, 1,388, 1,562 | 0.053, 0.053, 0.056 | 1.06, 1.17, 1.09 | 1.04, 1.04, 1.12 |
| `floor-messages`: messages alone | 250, 218, 224 | 0.031, 0.029, 0.033 | | 2.9, 2.7, 3.2 |
| `message-load`, for 12 s: its messages | 224, 224, 230 | 0.036, 0.038, 0.037 | | |
| `first-rounds`, for 20 s | 1,022, 828, and **no round saved** | 0.018, 0.018, 0.025 | | |
| `versus-cometbft`: 118 voters on 12 cores, for 14 s | 70, 88, 147 | 0.0060, 0.0071, 0.0089 | | |

One decision of `versus-cometbft` takes 1,420 to 2,110 ms of CPU. CometBFT v0.40.1 was [last measured](version-2-figures.md#beside-cometbft) on another machine of this kind, with a p99 of 535 to 628 ms and 13,400 to 14,600 ms of CPU.

## What version 4's fixes cost

Only these figures were measured again; all others on this page are of version 3. Both versions ran in turn, three times each, on an idle virtual machine of 32 AMD EPYC cores,
with `qmesh-lab run scenarios/NAME.toml --set duration=...`. Version 3 is f74d572. Version 4 is d7dc22a, but 705083f for `first-rounds` and a405c63 for `every-proof`.

| | Version 3: p99 ms | Version 4 | Version 3: core a host | Version 4 |
| --- | --- | --- | --- | --- |
| `versus-cometbft`, for 14 s | 87, 83, 84 | 99, 86, 92 | 0.0080, 0.0070, 0.0071 | 0.017, 0.015, 0.015 |
| `message-load`, for 12 s: its messages | 448, 230, 224 | 742, 512, 538 | 0.041, 0.037, 0.037 | 0.060, 0.072, 0.074 |
| the same: its rounds, which were all saved | 508, 291, 230 | 829, 830, 792 | | |
| `first-rounds`, for 20 s | 1,001, 893, 1,763 | 935, 1,355, 1,269 | 0.018, 0.018, 0.020 | 0.021, 0.021, 0.023 |
| `every-proof`, whole: its clear votes. No promise broke | 595, 500, 509 | 590, 515, 915 | 0.116, 0.107, 0.110 | 0.140, 0.135, 0.139 |

During the first turn of the first two scenarios the machine waited for its physical cores over ten times as long as in the others. In its third turn `first-rounds` broke a promise under both: version 3 missed one owed round, and version 4 missed 15 in the warm-up.
Version 4 syncs each endorsement and each message before it leaves, signs in constant time, and compares history with a quorum after a start, which runs this short include. Their shares of the cost were not measured.
The later fixes to messages cost nothing that this method can show. In `message-load`, 76b96604 used 0.066, 0.044 and 0.067 core a host, and 7af19536 used 0.062, 0.058 and 0.066.
Their messages' p99 was 563, 1,741 and 576 ms, and 998, 794 and 538 ms.

## What the hardware allows

The limits are arithmetic: the operations that the promises need, times the least cost of each. CPU is in ms a host a period, scaled to these shared cores. The counts, and the CPU without messages, are of earlier builds.

| | Limit | Measured | The gap |
| --- | --: | --: | --- |
| Wire: three round trips to the worst quorum, calm | 168 ms | 515 ms | All 40 rounds open at once, and wait for the same cores |
| The same past 30 droppers | 492 ms | 1,587 ms | One timeout, 58 ms a step for a bundle, and about 8 ms a hop where the wire has 2 |
| Cycles for calm rounds | 36 | 148 | 186 frames and 293 signature checks, 45 shares and 15 records, [each dearer than it need be](vote-path-costs.md) |
| Cycles for attacked rounds | 74 | 420 with messages | About 650 frames and 1,800 bundles a host |
| Bytes of flooded replies on a link, a period | 1.7 MB | about 3.3 MB | Each bundle's signature, and closers' replies |
| Disk | two syncs a round | 250 kB/s on the median host | no limit |
| Memory | 5 MB | 52 to 62 MiB on the median host | no limit |
