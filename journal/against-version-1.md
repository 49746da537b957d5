# Against version 1

## At b79a135

Version 1 (6679ffd) and b79a135 took turns on one machine, three runs each, with the [commands of the manual](version-3-and-4-figures.md#method). The cells list the runs, and every run kept every promise.
In the first pair the machine's cores waited 48 s a run for physical ones, and in the others 3 to 12 s.

| Scenario | Figure | 6679ffd | b79a135 |
| --- | --- | --- | --- |
| `versus-cometbft` | Tally p99, ms | 89, 71, 85 | 75, 75, 65 |
| | CPU-ms a decision | 1,526, 1,358, 1,380 | 1,576, 1,434, 1,407 |
| `message-load` | Tally p99, ms | 576, 328, 299 | 324, 360, 344 |
| | Last voter, p99 ms | 1,078, 678, 533 | 521, 473, 528 |
| | Core a host | 0.060, 0.057, 0.056 | 0.058, 0.060, 0.063 |
| `first-rounds` | Tally p99, ms | 554, 568, 472 | **887, 842, 707** |
| | Core a host | 0.0115, 0.0106, 0.0105 | **0.0154, 0.0162, 0.0152** |
| | MB a round | 0.57, 0.65, 0.58 | **1.00, 1.07, 1.03** |

`tidewater` ran once with each on the same 33 machines. Version 1 had a p99 of 694 ms, 1,072 ms to the last voter, 0.110 core a host and a messages' p99 of 224 ms. b79a135 had 755, 954, 0.113 and 314.

**Calm rounds are no faster or cheaper, and `first-rounds` is still worse.** One cause of that is [gone](#the-loss-in-first-rounds), and counting frames at 800 hosts showed two more.
In a period that goes smoothly a host sends 12.5 frames of calls and records, and in most periods 18 to 35. On shared cores some voters are late, their openers take that for a fault of the tree, and the next calls and the record are flooded more widely.
Copying history also goes on for three periods after the hosts are ready. Keeping a record near its tree whenever every ballot came, however late, is the next thing to try.

**More threads do not help.** These are three runs each of 73a1fba, with 15 authorities of all 118 hosts and the full message load, on 32 cores:

| Threads for Go code | Tally p50, ms | Core a host |
| --- | --- | --- |
| one, and a second during background jobs (kept) | 341, 319, 333 | 0.109, 0.105, 0.108 |
| a second during urgent jobs too | 388, 369, 395 | 0.112, 0.107, 0.115 |
| always two | 385, 372, 379 | 0.123, 0.119, 0.122 |
| always two, and `GOGC=200` | 360, 357, 379 | 0.121, 0.115, 0.120 |
| 6679ffd | 384, 318, 319 | 0.110, 0.099, 0.098 |

## At 9a22030

Version 1 (6679ffd) and 9a22030 took turns on one machine, three runs each, with the same scenario files. Each commit ran under its own lab. A cell has the median and, in brackets, the range. In the first table, every run kept every promise and saved every round.

**There is no general gain in speed.** One decision among 118 voters is a little quicker. With 800 hosts, rounds are slower and cost half as much CPU again. The cost of messages has not moved.
The clear gain is [after a stall](#after-a-stall).

| Scenario | Figure | 6679ffd | 9a22030 | Change |
| --- | --- | --: | --: | --: |
| `versus-cometbft` | Tally p50, ms | 65 (63-69) | 59 (58-60) | -10% |
| | Tally p99, ms | 77 (72-82) | 66 (65-67) | -15% |
| | Last voter, p99 ms | 113 (108-118) | 105 (104-106) | -6% |
| | CPU-ms a decision | 1,403 (1,319-1,488) | 1,472 (1,450-1,524) | ranges overlap |
| | MB a decision | 2.90 (2.90-2.94) | 2.38 (2.37-2.39) | -18% |
| | MiB a host | 30 | 35 | **+18%** |
| `message-load` | Tally p50, ms | 213 (180-241) | 231 (206-302) | ranges overlap |
| | Tally p99, ms | 378 (371-437) | 492 (466-578) | **+30%** |
| | Last voter, p99 ms | 676 (627-796) | 680 (578-761) | ranges overlap |
| | Message p99, ms | 230 (218-275) | 262 (211-403) | ranges overlap |
| | Core a host | 0.0590 (0.0589-0.0600) | 0.0597 (0.0597-0.0604) | ranges overlap |
| | MB a round, with messages | 32.4 (32.3-32.5) | 32.7 (32.3-33.2) | ranges overlap |
| | MiB a host | 41 (41-42) | 44 | **+7%** |
| `first-rounds` | Tally p50, ms | 339 (334-372) | 394 (392-461) | **+16%** |
| | Tally p99, ms | 517 (434-576) | 979 (664-1,033) | **+89%** |
| | Last voter, p99 ms | 959 (824-1,041) | 1,126 (775-1,139) | ranges overlap |
| | Core a host | 0.0109 (0.0106-0.0119) | 0.0163 (0.0155-0.0164) | **+50%** |
| | MB a round | 0.60 (0.57-0.61) | 1.12 (1.06-1.20) | **+87%** |
| | MiB a host | 38 (37-38) | 42 | **+12%** |

The 16 s of `first-rounds` include two attacks, so these runs do not separate the cost of calm rounds from that of a quarantine.

## How far to trust this

The machine's cores waited for physical ones: 28, 32 and 13 s in all during the runs of version 1, and 66, 9 and 138 s during the others. That probably widens the new commit's p99.
It does not explain the loss. In its run with the least waiting of all six, the tally's p99 was 466 ms in `message-load` and 664 ms in `first-rounds`, both above every run of version 1.

## After a stall

`small-stall` ran whole, on 8 cores of a second machine that hardly waited. The cells list the three runs.

| Figure | 6679ffd | 9a22030 |
| --- | --: | --: |
| Exit status | **1, 1, 1** | 0, 0, 0 |
| Rounds saved, of 160 | **37, 55, 101** | 144, 143, 144 |
| Owed rounds missed, of 117 to 120 | **84, 65, 19** | 0, 0, 0 |
| Tally p99, ms | the deadline | 581, 562, 594 |
| Last voter, p99 ms | 19,431, 9,950, 6,108 | 943, 892, 908 |
| Core a host | 0.054, 0.055, 0.046 | 0.037, 0.036, 0.036 |
| Message p99, ms | 8,397, 3,994, 3,584 | 3,789, 3,891, 3,686 |
| Messages refused, of 1,233,333 | 0, 0, 0 | 4,736, 5,883, 3,986 |

## Disk

The two labs [count writes differently](lab-judgement.md#the-disk-figure-was-27-times-too-high), so these figures are no measure of a gain. The old count is `write_bytes` in `/proc`, which includes cached memory that was touched.
The new one is whole blocks of 4 KiB, once for each sync.

| The median host, kB/s | 6679ffd, old count | 9a22030, new count |
| --- | --: | --: |
| `versus-cometbft` | 37 to 38 | 7 |
| `message-load` | 1,043 to 1,054 | 123 to 129 |
| `first-rounds` | 75 to 77 | 18 to 19 |
| `small-stall` | 706 to 837 | 83 to 89 |

## The loss in `first-rounds`

We suspected the summaries that openers flood for `status`, and then cleared them wrongly: a quarter as many gave 0.0159 core against 0.0164, in single runs with two attacks in them.
Counting frames by their first packet settled it. These are frames a host a second, in calm regional voting on 300 hosts:

| | 6679ffd | c4bc805 | 4fe92e2 |
| --- | --: | --: | --: |
| rounds | 12.1 | 11.3 | 11.6 |
| audits | 2.3 | 2.2 | 2.2 |
| summaries | | 4.4 | 1.7 |
| heartbeats | | 0.8 | 0.1 |
| all | 14.4 | 18.7 | 15.7 |

Each host sent its heartbeats and summaries at a time of its own, so nearly every one was a frame and a wake-up. Now they leave at the audits' instants, and rounds that go on as before are reported a quarter as often.

## What did not pay

Builds ran side by side on the same 8 cores, once each. The figures are core a host.

| Change | `versus-cometbft` | 30 hosts, 4,000 messages a second | Verdict |
| --- | --- | --- | --- |
| profile-guided optimisation | 0.0081 to 0.0088 | 0.0413 to 0.0429 | worse; we guess that larger code misses the caches more |
| `GOGC=250` | 0.0081 to 0.0077 | 0.0413 to 0.0394 | 3 to 7 MiB more, against a limit of 64 |
| no second thread for background jobs | 0.0081 to 0.0078 | 0.0413 to 0.0394 | [costs a fifth of the p99](without-cgo.md#measured) |
| huge pages for the heap and the code | 0.0075 to 0.0070 | | Go has no setting for it, so the host would have to read its own memory map again and again |
