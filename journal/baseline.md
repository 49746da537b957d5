# The baseline

The baseline is commit 54ddc33, the first whole system: real hosts close rounds, keep audited logs and quarantine a
liar. Later versions are measured against it. [Performance](../docs/performance.md) has the current figures.

All runs were on 32-core AMD EPYC virtual machines that did nothing else. Such machines differ in speed by up to 1.7 times, so only rows of one table compare. The baseline and the later commit ran in turn, three times each,
with no run thrown away. Each used its own lab, whose checker also changed in between. The scenario files did not.

## Against version 7

`versus-cometbft`, on 12 cores. Every run saved all 25 rounds, kept every promise and missed its goals.

| Commit | p50 ms | p99 ms | CPU-ms a round | Most MiB |
| --- | --- | --- | --- | --- |
| baseline | 78, 76, 76 | 99, 86, 91 | 1,927, 1,812, 1,833 | 41, 41, 39 |
| Version 7 | 94, 88, 96 | 119, 98, 111 | 1,890, 1,757, 1,891 | 63, 64, 63 |

**A lone round is a fifth slower than at the baseline,** on the same CPU and half as much memory again. The main job was not compared, since the baseline has no such scenario.

## Against 141b41d2

`versus-cometbft`, on 12 cores. Every run saved all 25 rounds, kept every promise and missed its goals.

| Commit | p50 ms | p99 ms | CPU-ms a round | Most MiB | Core-seconds that the machine waited |
| --- | --- | --- | --- | --- | --- |
| baseline | 78, 76, 215 | 87, 85, 312 | 1,835, 1,837, 2,803 | 41, 42, 42 | 0, 0, 106 |
| 141b41d2 | 73, 84, 126 | 92, 356, 300 | 1,624, 2,138, 2,190 | 56, 55, 55 | 0, 38, 50 |

Other tenants disturbed the last three runs. In the three before, a lone round was no faster than at the baseline, and took 12% less CPU and a third more memory. [One shared disk](calm-rounds.md) takes about two fifths of its time.

## Against f55750b

| Scenario | Commit | Exit | Saved in time | p50 ms | p99 ms | CPU-ms a round | MB a round |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `versus-cometbft`, 12 cores | baseline | 3, 3, 3 | all 25 | 85, 90, 85 | 106, 105, 93 | 2,083, 2,072, 2,033 | 2.38, 2.38, 2.41 |
| | f55750b | 3, 3, 3 | all 25 | 78, 73, 72 | 89, 102, 80 | 1,528, 1,531, 1,457 | 2.87, 2.97, 2.86 |
| `first-rounds`, 32 cores | baseline | 1, 0, 1 | 184, 600, 596 | missed, 873, 1,039 | missed, 1,453, 1,879 | 1,285, 1,161, 1,205 | 6.60, 2.69, 3.26 |
| | f55750b | 0, 0, 0 | all 600 | 372, 339, 362 | 637, 460, 535 | 460, 436, 456 | 0.61, 0.57, 0.59 |

Among 118 hosts, CPU fell by 26% and the median by 14%. The p99s overlap, and bytes rose by a fifth. Among 800, CPU fell by 62%, and p99 by about two thirds.
The machine waited 69 to 151 core-seconds for its physical cores in the baseline's turns, and 5 to 21 in the others.

## Earlier: `versus-cometbft.toml`, on 12 cores

| Commit | Exit | p50 ms | p99 ms | CPU-ms a round | MB a round |
| --- | --- | --- | --- | --- | --- |
| baseline | 3, 3, 3 | 73, 73, 76 | 92, 94, 84 | 1,798, 1,815, 1,837 | 2.44, 2.48, 2.41 |
| 09f0c6d | 3, 3, 3 | 72, 71, 70 | 85, 105, 84 | 1,651, 1,670, 1,609 | 2.99, 3.00, 2.99 |

Every round was saved. CPU fell by 9%, and both commits miss the goal of 1,100 ms. The p99 did not change beyond its spread,
and the worst run of the six is the newer commit's. Bytes rose by 22%; the cause was not looked for.

## Earlier: `first-rounds.toml`, on 32 cores

There were two sittings.

| Commit | Exit | p50 ms | p99 ms | Core a host |
| --- | --- | --- | --- | --- |
| baseline | 1, 0, 0 | 841, 701, 811 | 1,445, 1,196, 1,455 | 0.0298, 0.0270, 0.0295 |
| f4f513d | 0, 0, 0 | 379, 373, 394 | 694, 672, 786 | 0.0131, 0.0127, 0.0135 |

| Commit | Exit | Saved, of 600 | p50 ms | p99 ms | Core a host | MB a round | Audits' share of CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 1, 0, 1 | 166, 600, 600 | missed, 848, 829 | missed, 1,411, 1,438 | 0.0317, 0.0292, 0.0294 | 6.6, 3.2, 3.5 | 49%, 16%, 15% |
| 209775c | 0, 0, 0 | 600, 600, 600 | 491, 401, 399 | 982, 691, 748 | 0.0147, 0.0137, 0.0133 | 0.79, 0.76, 0.71 | 7%, 8%, 7% |

Time to a tally and CPU have halved, and bytes are under a quarter. All of the gain in time and CPU was there by f4f513d.

**The baseline broke a promise in three of its six runs.**

- First sitting, run 1: one tally was undecided although the votes of the round's first half gave a winner. The 32 cores were saturated.
- Second sitting, run 3: eight violations. The two that were read were of the same kind.
- Second sitting, run 1: a collapse. It missed 434 owed rounds and caught one of the two intruders. The
  virtual machine waited 197 core-seconds for its physical cores in that run, against 11 and 1 in the
  other two. The newer commit's next turn, which also ran `message-load.toml`, waited 98 and saved every round.

## What changed

The gains were not measured commit by commit on these two scenarios. These are the changes aimed at them; the linked pages
have each one's own figures.

| Change | Commits | Reasons |
| --- | --- | --- |
| Records are checked in one batch, after a host's other rounds, and signed digests keep their curve points | 9db9830, e2360a6 | [pairings](round-pairings.md) |
| A calm call floods along its named tree only | cdac22d | |
| Fewer wake-ups: raw socket calls, a timerfd, and syncs that wait for each other | 1faa9d4, a7b4b15, a7599ce | [wake-ups](wake-ups.md) |
| Closing no longer feeds an overload | 75a73cc, 1c74677 | [closing](round-closing.md) |
| Searches thin out in a crowd, wait under overload, and share one budget | daace7e, 4a1f487, 09f0c6d | [searches](searches.md) |

The audits' shares cannot be compared: 6ebee35 began to time audits by the thread's CPU clock, so the
baseline's includes waiting for a core.
