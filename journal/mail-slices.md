# Messages on hosts that votes fill

**Problem.** In `field-hardware`, attacked rounds were nearly in time without messages, with steps of 440 ms. With them the steps took 530 to 690 ms, and most rounds were missed.
A tick read every frame and pipe, and sealed and sent, in one piece that a vote could find ahead of it. Yet 99% of the messages must arrive.

## Making them give way

Each row is one run of 800 slow hosts. The builds differ in the vote path too, so only the counts of messages' packets show what these changes gain by themselves.

| Added | Packets of messages a calm period: mean host, hub | Attacked step, ms | Delivered |
| --- | --- | --- | --- |
| The tick runs in slices of 150 µs, each when the loop has no event | 1,575; 7,081 | 530 to 690 | 99.96%, in 10 s |
| A host that carries votes holds messages 800 ms for each core that it uses over 0.3. The store makes checkpoints in a lull | 808; 3,558 | 500 to 530 | no result |
| Flows among such hosts send fewer packets. Only ticks move messages. A slice that had to wait is followed by a rest of six times as long | 548; 1,988 | 450 to 520 | 97.4%, in 20 s |

Slices alone were not enough: timers then rang on time, so the old sign of overload was gone, and a slow host ticked as often as a server.
In the last row's profile, ticks and signed frames take about 9% of a hub. The checkpoint's move was not measured by itself.

## Getting them through again

Each flow took the hubs' pauses for a queue of its own, and closed its window. Its backlog was then written to disk and refused, and its timeouts began searches.

These are single runs of 48 real hosts of `cut48`, seven times slow, with `--dilate 3` on a busy machine: links of 12 ms, 16 authorities of 40 voters, 7,000 logged messages a host, and two central droppers for 18 of 20 s.
Its hubs cannot quite carry all. The median round took 665 to 714 ms in every run, with 0 to 2 missed.

| Build | Rest | Delivered, % | Refused with room | p50 and p99, s | Median host's disk, kB/s |
| --- | --: | --: | --: | --- | --: |
| As above | 6 | 89.1 | 74,785 | 3.5, 24 | 710 |
| A busy host allows its paths a *lag* of up to 5 s, and credit is too generous (below) | 6 | 98.1 | 8,730 | 2.8, 24 | 755 |
| The same | 0 | 99.0 | 37 | 1.6, 20 | 525 |
| Credit as kept, and a backlog is written later by the lag | 2 | 99.5 | 2,234 | 1.9, 21 | 444 |
| The lag explains only twice the longest pause between echoes | 2 | 99.3 | 4,437 | 1.8, 16 | 403 |
| A tick reads for 0.5 s at most, and links share that by the byte | 2 | 99.7 | 1,707 | 1.8, 17 | 371 |

**The rests were a mistake.** They put off work that must be done anyway. On 800 hosts, with a rest of 2 and without, 97.5% and 99.2% were delivered, and 46 and 34 of about 385 owed rounds were missed.
That is one run each, on older machines that lost much time to others. [The patch](patches/tick-rests.patch) brings them back.

**A lag must not hide a full link.** In the simulator, busy hosts offered twice and four times what a link of 20 kB/s carries. Each figure is the messages consumed and expired, of 1,200.

| Lag | Twice | Four times | Through two hubs that pause |
| --- | --- | --- | --- |
| none | 602, 0 | 303, 0 | refusals |
| up to 1.25 s | 552, 0 | 279, 0 | refusals |
| up to 2.5 s | 588, 0 | 242, 114 | passes |
| up to 5 s | 368, 204 | 184, 94 | passes |
| that, but none after a loss | 587, 2 | 278, 37 | passes |
| **that, as far as pauses bear it out** | 551, 0 | 264, 27 | passes |

So busy hosts on a thin, overloaded link lose a tenth of its rate, and a few messages expire that would have been refused. Opening windows ahead of need gained nothing.

## Credit

In `long-chains`, three flows were refused 10 to 15 s after relays began to delay. A lane's usual rate faded in 8 s, which by arithmetic refuses a stalled flow after 9.3 s, though its messages live for 30.
A lane now keeps the rate that it had when it fell behind, for half of the expiry. The measured rate fades over a quarter of the expiry, from 2 to 8 s, since a round trip past hubs can take 4.
Our first try stretched the memory of the usual rate and not its divisor. That trusted a path with 7.5 times what it had carried.

The bytes of the round trip that found a path full again counted without their time, so a link of 20 kB/s seemed to carry 50. Now both count.

Two rules of windows depended on the phase of the ticks, which slices changed. A window now opens at half speed just after it has overfilled a link, and a path that grows too slow for its messages is left at once. Neither was measured by itself.

## What is left

**Hubs under attack lack the time.** They use 94% of both cores, and by their bytes carry a third to a half of their messages. After about 14 s those flows are refused: 146,000 of 26 million messages in the run without rests, and 23,000 ended undeliverable. The lab counts links and not processors, and calls that room.

Three whole runs of d823bd54 delivered 99.56, 99.65 and 99.65%, with a p99 of 18 s, and missed 100,000 to 137,000 owed messages.
On the same old machines, two runs of `half-droppers` missed 5,222 and 3,333, which we did not trace.

In one run of `long-chains` on machines that were 80% full, 4,248 messages of ten flows were refused. That was before ticks were bounded. Their times fit a backlog since the flood began. Two flooders among 40 real hosts caused no refusal, so that cause is not shown.

## A lone message

`go test ./e2e -run none -bench 'Messages/one/lone' -benchtime 5x`: five hops of an idle `grid30` on loopback, on four shared cores. Median ms until `consumed`.

| | Go library | JSON, all four calls | `qmesh send` |
| --- | --: | --: | --: |
| 16 bytes | 5.4 | 52 | 22 |
| 1 MiB | 419 | 472 | 447 |
| 1 MiB, if 32 ticks need no gap, and not 4 | 53 | 89 | 72 |
| **1 MiB, if a large frame gives an idle host its four anew** | 43 | 108 | 349 |

The JSON figures include two waits in which the benchmark polls for a receipt. A large message needs about ten round trips to open its window, and each waited for a tick or two.
The larger allowance cost a short burst of small messages over a fifth more frames, so it was not kept. The other helps only hosts under 0.02 core, and so none of a mesh that votes at full rate.
The command's last figure was taken just after five such messages in a row. We infer that its hosts did not count as idle.

## CPU

`floor-messages` took 27.2, 29.2 and 26.8 ms a host a second, in turn with the prototype's 11.0, 10.9 and 9.9, on four cores. That is 2.5 to 2.7 times, from [3.2 to 3.7](mail-ahead.md) on 32, and the goal is 2. The p99 was 218 to 230 ms.

| Share of the hosts | % |
| --- | --: |
| Pipe, mailbox and channel, with sealing | 27 |
| Waking and sleeping, with the emulator's part | 21 |
| Links' reads and writes, with TLS | 15 |
| Relay, with hashing | 14 |
| Signatures | 10 |
| Audits, the collector, the disk and the rest | 14 |

A quarter would have to go. [mail-tick.md](mail-tick.md) has what was tried: only a longer tick, which breaks the p99, and a second connection for frames that wake nobody come near that.

## Disk

In `tidewater` the median host writes 357 kB/s in a run's first half minute, from 1,200, and the goal is 250. On 48 hosts with the same load, the mean host wrote:

| | kB/s |
| --- | --: |
| The message log | 124 |
| Two copies of 11 syncs a second, in whole blocks. Their rows are 21 kB/s, of which messages have 2 | 134 |
| The note of the store's end, a third block in each sync | 44 |
| Zeros, in the store's first lap only | 39 |

No checkpoint fell in that time. Messages cause no sync. Fewer syncs would make votes wait, and the second copy and the note guard against [silent damage](store-damage.md), so we left all three.
