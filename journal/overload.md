The waits at each layer, the timeouts' allowance and pushing back were replaced by [bulk-tick.md](bulk-tick.md), and closing's own test by [closing-share.md](closing-share.md). The signal stands.

# Rounds on a machine that is out of CPU

## Problem

`message-load.toml` needs about 12 cores. On 11, none of its 105 rounds was saved in time, though every message arrived and rounds are a small part
of the work. Priority on links was no help. A host that waits for a core waits with its votes too, and a round of 20 nearby hosts crosses some 35 hops.
Then the failures fed themselves: in a profile of `tidewater.toml` on 32 cores, floods took 13% of the CPU and channels' timeouts 8%.

Most of a message's cost is for each frame, sync and wake-up. So the way out is larger batches, which cost only messages' time.

## Options

Runs of 14 s, pinned with `taskset`, two or three side by side. With all cores busy, the same number of cores gave very different results, so only figures from one sitting compare.

| Option | `message-load`: rounds saved in time, of 105 |
| --- | --- |
| As it was | 0 on 11 cores, 0 on 9 |
| Add 16 times the flush timer's lateness to the wait for a frame | 105 on 11, 82 on 9, 5 on 7 |
| A level that integrates lateness, up to 250 ms, for frames and timeouts | 58 on 7 |
| The same, for syncs and deliveries too | 44 on 7 |
| The same, up to 500 ms and rising twice as fast | 105 on 7 |

The first rule needs lateness to last for the wait to last, and it would turn each period's burst of rounds into delay for messages. An integral can ignore bursts.
In the sitting of the last three rows, all three did poorly on 9 cores (60 to 66), and we never found why. The speed of the rise seems to matter most: once rounds fail, closing them costs more than the batches save.

| The level settles where | Saved on 8 cores, two runs | `silent-relays` on 8 cores: p99 ms |
| --- | --- | --- |
| (no ease) | 19, 29 | none saved |
| a third of timers are late | 76, 91 | 2,000, 1,624 |
| **a fifth are** | 83, 95 | 1,446, 1,427 |

With 16 cores, neither changed the messages' p99 (189 to 205 ms).

**The same wait at every hop was wrong.** On 7 cores, `rings.toml` let 58 messages expire, since 50 hops multiply any wait. Stretching each packet's own wait in
proportion left 1, and did as well elsewhere. With no ease, none expired: one run each. **Timeouts** first got their allowance when they were set. A simulated flow then left its path as the ease rose, so they now get it when they ring. The next form added eight
times the ease to every timeout. The outside check, on one core, then saw 9 messages expire beside a healthy path: a flow took 6 s to leave a dead relay. Now only the first
timeout has an allowance, and as a floor, since measured round trips hold the ease already.

## What did not help

Overloaded runs save some tallies as undecided that had a winner. We guessed that the opener closed too soon, and had it wait longer while it was eased.
The first form failed a round on rings whose missing voters really were cut off. With a milder one in place, we logged 132 undecided tallies, and the opener had given up on ballots in none.
The ballots were there, full of abstentions, mostly of a whole host's agents: the votes had not reached their hosts in time. The lab's agents share one process, which gets no more of a full
machine than any host. We took the rule out.

## Pushing back at a hub

A hub cannot read less from a link without delaying the votes on it, so it asks its neighbours to leave gaps between frames of messages. We got the size wrong twice.

| Rule | On 118 hosts with too few cores, one run each |
| --- | --- |
| none | message p99 282 ms on 8 cores |
| from any overload, a gap of a quarter of it, one frame a gap (f41f919) | p99 4,096 ms, with the profiler on. Hosts that only share a machine capped each other's links |
| only past 250 ms of overload (ab989d6) | on 4 cores, queues of 3 to 10 s at hubs while a fifth of the CPU was idle |
| the same, with 128 KiB after each gap (4f140e9) | kept. It was not measured apart from the senders' refusals, which came with it |

We also tried `GOGC=300` on version 1, three runs each in turn on `message-load`: 0.056 to 0.061 core against 0.058 to 0.063, for 12 MiB more a host. We left it.

## What is left

The cliff has moved, and is still a cliff. In a later sitting, `silent-relays` on 8 cores saved no round in three runs of four, with either form of timeout, and all 70 in the other.
We did not profile those runs. `tidewater.toml` on 32 cores still saves nothing: see [the figures of version 1](version-1-figures.md#too-few-cores).

Closing has its own test for overload, in `internal/protocol/vote/round/strain.go`. That one also sees the queue of pairings, which no timer shows. We have not tried the ease in its place.
