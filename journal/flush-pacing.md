The wait for messages was replaced by [bulk-tick.md](bulk-tick.md). The gap for rounds stands, with [reply-hold.md](reply-hold.md) beside it.

# Flush delay against CPU

## Problem

A frame costs a signature check, a write, a read and the wake-ups between; a packet in it costs about 1 µs. Waiting
fills frames, but a message has 250 ms for up to 12 hops and two syncs, and a round crosses the mesh seven times.

## Messages

The wait is a least time between flushes, not a delay from a packet's arrival, so a quiet link adds nothing.

Real hosts, `message-load` on `grid118` for 8 s, one run each, before rounds worked. Other work loaded the machine
heavily (load average 120 to 320 on 32 cores), so only the trend counts:

| Fixed wait | Core a host | Message p50 | p99 |
| --- | --- | --- | --- |
| 15 ms | 0.087 | 72 ms | 163 ms |
| 25 ms | 0.096 | 85 ms | 182 ms |
| 40 ms | 0.072 | 109 ms | 202 ms |
| 60 ms | 0.065 | 144 ms | 1,843 ms |

A run at 5 ms was too disturbed to use. For figures without noise we wrote `BenchmarkPacing`: simulated relays on
`grid300` at 5,000 logged messages a second, with no disks. Its hosts start in step, which is the worst case for delay.
Of 4,500 flows and a few more, most end within 4 hops, and the rest go 12.

| Wait | 4 far flows: frames/s a host | near p99 | far p99 | 300 far flows: frames/s | near p99 | far p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 5 ms | 524 | 23 ms | 61 ms | 521 | 23 ms | 63 ms |
| 15 ms | 180 | 62 ms | 181 ms | 182 | 62 ms | 180 ms |
| 25 ms | 111 | 101 ms | 298 ms | 115 | 100 ms | 274 ms |
| 50 ms | 68 | 189 ms | 393 ms | 71 | 186 ms | 485 ms |
| 200 ms ÷ hosts on the route, at most 50 | 90 | 154 ms | 85 ms | 160 | 80 ms | 170 ms |

Our first choice, 25 ms, misses the goal on long routes. The only fixed wait that meets it costs 180 frames a second
everywhere. A packet carries its route, so the last row lets each host go only as fast as its farthest packet needs. It
meets the goal with half the frames when traffic is local. We took it in commit 81721bd, with a floor of 12.5 ms so that
an absurd route cannot make a host spin. A fixed wait is still the same code with a long `Journey`.

## Rounds

We guessed that pacing busy relays to a flush every 4 ms would save much CPU for little delay. It was the other way
round. `tidewater` without messages, 800 hosts on 50 machines of 8 cores, 160 rounds, one run each:

| Gap, after a burst of | p50 | p99 | Core a host |
| --- | --- | --- | --- |
| 4 ms, 16 | 330 ms | 426 ms | 0.0576 |
| 2 ms, 2 | 284 ms | 361 ms | 0.0589 |
| 0.5 ms, 16 | 282 ms | 331 ms | 0.0608 |

We took 0.5 ms. Longer gaps do little on one machine either. In `versus-cometbft.toml`, run side by side on 8 cores each, 1 or 2 ms
with no burst cost 918 and 905 CPU-ms against 927, and raised the median from 74 ms to over 100. A host that waits for a core
batches by itself.

## Votes beside a flood

That gap lets one origin make every relay on its routes flush all the time. And a vote that shares a large frame waits
for all of it, at each hop. `BenchmarkVoteBesideAFlood` sends votes over six simulated links of 100 Mbit/s (12 ms of
wire) beside junk in every class. Each row adds to the one above:

| Change | 5 Mbit/s of junk: frames/s | vote p50 | Full links: frames/s | vote p50 |
| --- | --- | --- | --- | --- |
| none | 553 | 12.2 ms | 194 | 45 ms |
| an origin with too many urgent packets waits like messages | 110 | 16.7 ms | 200 | 49 ms |
| frames of at most 32 KiB, not 128 | 110 | 16.7 ms | 416 | 27 ms |
| a vote takes along only 2 KiB of others | 115 | 13.4 ms | 444 | 23 ms |

We kept all three. Frames of 16 KiB, tried in place of the third row, gave 21 ms on full links but 800 frames a second.
