# Messages on the tick

**Problem.** At the full message load a host took four times the CPU of a bare prototype that seals, syncs, confirms, signs and logs as much. Its agent's pipe woke it for each request, and each was
decoded into an object for every payload and name. The mailbox had three clocks besides the host's tick. A payload was allocated six times between two agents.

All figures are for 48 hosts that each send 1,270 messages a second, in ms of CPU a host a second. The machine was shared, and the same build took 34 to 39 at different times.
So each pair ran side by side, and only its ratio counts.

| Change, by itself | Without, with | Gain |
| --- | --- | --: |
| The loop reads and writes a pipe itself, on the tick, and decodes in place (a24b4ad) | 45.2, 37.7; and 47.8, 39.7 | 17% |
| Buffers of runs, segments, packets and updates are used again (83cd58f) | 39.1, 37.6 | 4% |
| The mailbox's clocks give way to the tick | 39.3, 39.2 | none |
| All three | 46.6, 37.5 | 19% |

The clocks had already run with other events, which we had not expected to be so nearly free. They went all the same, since one wait is easier to reason about.
The message p99 was 217 to 249 ms, and the median host wrote 84 kB a second.

| Tried, and not kept | Without, with | Why |
| --- | --- | --- |
| Answers wait 190 ms, and not 100 | 35.7, 35.5; and 34.9, 35.0 | No gain, and flows leave a slow path later |
| Agents write every 45 ms, and not 35: the most that joining batches could save | 34.5, 34.0 | 1% |
| Channels of up to three hops send on every other tick | 36.4, 34.9 | 4%, but a p99 of 255 ms, and a second place to wait |
| A tick of 52 ms | 37.3, 32.2 | 14%, but a p99 of 287 ms |
| `GOGC=400` | 36.5, 35.8 | 2%, for a heap of five times what is live |

## The pipe

A goroutine that sleeps between reads saves nothing: Go's poller wakes the process for all that comes to a socket of its own. So the socket leaves that poller, and an epoll instance that holds
only it takes its place. The loop arms that once for each wake-up that it wants: for an agent that is idle, awaits each answer, or writes 32 KiB at a time.
TLS and gRPC keep their goroutines, since their writes must be able to block. Passing them through a pair of sockets would have left one path, at three descriptors a stream.

The hand-written codec is a second definition of four messages, which is why it was turned down when decoding was 2.6% of a host. A fuzz test holds it against the generated code, and fails on a field that it lacks.

A buffer is used again only if the port has promised to keep nothing. An agent can confirm a message that it has not been told of yet, so an update that the pipe turns down is copied.
Each run still allocates its own record on each host, about 1% of the CPU. Too many lists refer to a finished run for that to be used again safely.

## Saving

With `Prompt` on every message, saves are about 175 ms apart. `queued` then came after 118 ms at the median and 216 at the 99th percentile, and once after 853. That costs 23% more CPU,
and the median host writes 726 kB a second, since the log holds each record twice. So a busy host still writes other messages only if they stay unconfirmed.

**Overload must still put off those writes.** We removed that, as one more rule that reads the overload, and every test passed. With 48 hosts on one core, journeys then outlasted the wait. The median host wrote 530 and 600 kB
a second, from 31 and 115, and in the second run 4 of 12 rounds were saved, from 11. With the rule back it wrote 28 and 35, and saved 12 twice.

**An overloaded host asks for no tick to tell an agent.** When it did, the next packet waited a whole stretched gap. Messages with 2 s to live then expired behind a failed relay in 25 of 30 timings, from none.

## How far from the limit

Side by side, the prototype took 13.0 and this 39.1, three times as much; 703455c took 54.2 where this took 37.0. The roofline, with warm caches, is 6.9.

| Share of a host | |
| --- | --: |
| Links' reads and writes, with TLS and the lab's emulator | 23% |
| Scheduler | 8% |
| Signatures | 12% |
| Pipe and mailbox, of which the pipe's two system calls a tick are 3% | 14% |
| Allocation and collection, partly within the others, and mostly for frames | 9% |

The rest is the relay, its log and the channel. A host has 22 ticks a second, but 96 batches of events and 195 context switches, where the prototype has 66. Each frame from a neighbour still wakes it, only to wait for the tick.
