# Can a hop be made cheap?

**Problem.** Queues before loops are a fifth to a half of a round on slow hosts, and hubs' loops are 90% full. Moving frames' work to the second core had never been tried.

**Result.** One small change was kept. Even if writes and seals cost the loop nothing, queues would fall by a tenth and rounds would hardly change. Messages would gain much.

## What a vote waits for

Throwaway counters timed each frame of votes on 118 attacked hosts, four times slow, with `--dilate 11`. These are means of one run, in slow ms.

| | Busiest 5 hosts | The next 24 | The rest |
| --- | --: | --: | --: |
| From its arrival until it is read | 1.25 | 0.95 | 0.77 |
| From there until it is checked | 0.51 | 0.37 | 0.28 |
| From the flush until it is written | 0.38 | 0.32 | 0.27 |
| The link's rate, and its backlog | 0.09 | 0.08 | 0.07 |

- **Votes wait behind votes.** Those hubs' loops were 37% full, and yet 89% of the frames found them at work. Of that wait, checks and serving were 29%, flushes 25, reads 15, and slices of messages with their frames 16.
- **Other threads slow the loop by 2%.** So a higher priority for it would gain nothing.
- **A turn checks under two signatures,** so it shares few fixed costs. A frame takes about 130 µs of true CPU: 45 to write, 35 to read, and 50 to check and serve.
- **The emulation's own work is about 15% of a hub's loop,** by a profile at full size. We left that, since [a slowdown of 3.5 for 5](where-the-time-goes.md) already allows for it.

## Each change by itself

The real hosts here are those 118, with the two builds in turn. The new build had all three changes, so the first and last rows go by the profile's functions.

| Change | Gain | Kept |
| --- | --- | --- |
| A frame of votes that overtakes messages is decoded once. It used to be decoded and hashed again to join the chain | Decoding and accepting frames took 3.8 and 4.3% of the loops, against 5.4 and 5.0 | yes |
| [A hurried message hastens only its own link](patches/hurry-one-link.patch), and not all that its host carries | With an expiry of 2 s, hosts used 0.182, 0.205 and 0.191 core, against 0.236, 0.254 and 0.251 | no. Each run gave up 12 to 83 messages that had room, and the old build none |
| [Tables of 222 KiB for the busiest keys](patches/wide-tables.patch), which need no doublings | A check took 9.7 µs for 15.6, and 23 to 31 for 36 after other memory. On the hosts, checks took 3.3 and 3.0 s against 3.0 and 2.7, and hubs' 0.30 and 0.37 against 0.40 and 0.41 | no. It took 3 MiB, and showed no gain in all |

**We believed a benchmark and a unit test, and ran real hosts too late.** Both of the last two were put in and taken out again.
Where every message lives 2 s, every host hurries all the time, and a hub writes over 400 such frames a second. We infer that this accident is what gets those messages through relays in time. We did not trace the losses.

## At full size, with a bound

The bound is [a patch](patches/free-writes-and-seals.patch) that no host could run. It books each socket write on a thread of its own, with no cost for the hand-over, and checks no seal at a parcel's last host.
`field-hardware` ran traced at 3.5 with `--dilate 10`, for 8 s with the attack from 2 s, on seeds 8101 to 8103 in turn.

| | 03af5b6d | All three changes | Those and the bound |
| --- | --- | --- | --- |
| Clear votes, p50 ms | 1,163; 1,082; 1,246\* | 1,036; 1,045\*; 1,101 | 1,023; 1,059\*; 1,029 |
| p99 | 1,539; 1,509; 1,691 | 1,444; 1,529; 1,554 | 1,508; 1,446; 1,470 |
| The mean round's queues, ms | 226; 203; 261 | 209; 200; 214 | 185; 187; 194 |
| Owed rounds missed | 0; 0; 2 | 0; 0; 0 | 0; 0; 0 |
| Core a host | 0.198; 0.190; 0.203 | 0.189; 0.189; 0.196 | 0.196; 0.195; 0.198 |
| Messages given up, thousands of 8,000 | 214; 103; 379 | 179; 128; 270 | 27; 15; 60 |

\* The machine waited for its physical cores: 450 core-seconds in that run of the first column, and 954 in the other two together. The first column's second run waited 62, and the rest under 45.
The machine's first run, of 03af5b6d, was thrown away. It had a median of 1,336 ms and missed 8. **The change that was kept has not been timed alone at full size.**

**So a writer beside the loop was not built.** A real one would gain less than the bound, since waking a thread costs the loop much: the junction's one wake-up for each batch is 1% of a hub's CPU, and all its writes are 7.
It is worth building for messages, which get what votes leave of a hub's loop. Only fewer frames and hops will speed up rounds.

| Not built | Why |
| --- | --- |
| A full host asks its neighbours to space their frames | The fullest hub of `ordinary-day` took 1,500 frames a second on nine links, and signed 400 blocks. Few of its turns can have had two frames of one link to merge |
| Nonces for blocks' signatures, made beforehand on the other core | Signing is 3% of that scenario's hubs. But a copy of a running machine would use a nonce twice, and so give its key away |
| Calls go before parcels | A call's hop waited no longer under attack than in calm rounds |
