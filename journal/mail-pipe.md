The host now reads a pipe on its tick, and decodes by hand: see [mail-tick.md](mail-tick.md).

# A pipe in place of HTTP/2

**Problem.** At the full message load, `message-load.toml`, a host's profile was flat but for its API: HTTP/2 took 6% of the CPU, decoding and encoding 5%, and the scheduler 8%,
partly to hand each batch through three goroutines. A host has one thread, so those buy nothing. In the agents' process HTTP/2 took over a quarter.

| Option | Result |
| --- | --- |
| Write a gRPC message and its prefix in one call | No gain: see [wake-ups](wake-ups.md) |
| Connect's streams over full-duplex HTTP/1.1 | Not built. The library refuses, so both ends would have to lie about the protocol's version |
| **The same messages in plain frames, after an HTTP upgrade** (c48c41e) | Below |
| Decode by hand, sharing payloads with the frame | Not built. All decoding is 2.6% of a host, and it would be a second definition of each message |

Two builds at the same time on `grid118`, 12 s, one run each, both with the profiler on:

| | µs of CPU a logged message | Agents' cores | Message p99 |
| --- | --: | --: | --: |
| gRPC | 9.14 | 1.31 | 195 ms |
| pipe | 8.63 | 1.03 | 182 ms |

The price is a second way into `Exchange`, which shares all but its framing with the first, and a connection for each `Mail`.

What is left of the message path is flat: taking packets 7% of a host, sending them 6%, and writing runs 4%. The largest allocation was the store's log buffer, which grew from nothing after each sync.

**Weighed again,** once writes and receipts had gone from the message path. `message-load.toml` on `grid30`, 8 s, alternating on one set of 8 cores, two runs each:

| | Core a host | Agents' cores | Message p99 |
| --- | --: | --: | --: |
| gRPC | 0.062, 0.065 | 0.82, 0.77 | 166 ms |
| pipe | 0.052, 0.050 | 0.54, 0.50 | 163, 173 ms |

It saves a fifth of a host and a third of the agents, so it stays. The host would have to serve it in any case, since the released library speaks nothing else.
