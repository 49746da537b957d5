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

A port keeps nothing of an update, so its buffers are used again. An agent can confirm a message that it has not been told of yet, so an update that the pipe turns down is copied.
Each run still allocates its own record on each host, about 1% of the CPU. Too many lists refer to a finished run for that to be used again safely.

## Saving

With `Prompt` on every message, saves are about 175 ms apart. `queued` then came after 118 ms at the median and 216 at the 99th percentile, and once after 853. That costs 23% more CPU,
and the median host writes 726 kB a second, since the log holds each record twice. So a busy host still writes other messages only if they stay unconfirmed.

**Overload must still put off those writes.** We removed that, as one more rule that reads the overload, and every test passed. With 48 hosts on one core, journeys then outlasted the wait. The median host wrote 530 and 600 kB
a second, from 31 and 115, and in the second run 4 of 12 rounds were saved, from 11. With the rule back it wrote 28 and 35, and saved 12 twice.

**An overloaded host asks for no tick to tell an agent.** When it did, the next packet waited a whole stretched gap. Messages with 2 s to live then expired behind a failed relay in 25 of 30 timings, from none.

## What is left in the largest costs

Each row is a throwaway switch, side by side with the same build without it, on a machine with five times as much work as cores. Two or three turns, unless it says one; they agree within about 3%.

| By itself | Without, with | Gain | Kept |
| --- | --- | --: | --- |
| Huge pages for the heap, gathered once after 4 s | 31.6, 29.2; 32.2, 29.6; 31.8, 29.6 | 7.5% | yes, for 2 MiB |
| Only marking the heap for them, or a fresh 16 MiB of it | 33.1, 33.1; 31.6, 32.4 | none | no |
| Frames of bulk wake nobody, and links are read on the tick (one turn) | 34.0, 27.3 | 20% | no: see below |
| Such a frame wakes its reader, but not the loop | 33.1, 32.7; 31.8, 31.4 | 1% | no |
| No check of frames' signatures: the most that any trick could save | 33.8, 30.6; 30.8, 29.2 | 5 to 9% | no |
| Frames' buffers are used again | 33.8, 32.6; 30.8, 31.1 | under 4% | no: cores keep payloads, and it lost messages |
| One reading of the clock for a tick | 31.8, 30.8; 31.6, 31.0 | 2.5% | only by reading it less for each run |
| No message hurries a frame | 34.5, 34.4; 36.0, 34.8 | under 3% | no |
| The lab's agents on 2 threads, of 32 (the lab's own CPU, in cores) | 0.475, 0.383 | 4% of hosts and lab together | no: their votes would queue |

The kept changes together gave 37.9 against 34.5, and 38.3 against 35.3. Framing records in place is within the noise of that.

**Frames that wake nobody** cut a host's switches from 156 a second to 54, but in the trial votes waited for the tick too. They need a wake-up of their own. TCP's urgent data would give one, but a proxy that
does not ask for it drops that byte from the stream, which ends TLS. That leaves a second connection for each link, which is not built. We infer that about half of the gain is the lab's, whose emulator wakes a host twice for each frame.

## How far from the limit

Side by side in three turns, the prototype took 14.1, 13.8 and 13.8, and this 35.5, 34.8 and 34.8: 2.5 times as much. 703455c took 50.4, 49.5 and 52.7, and delivered everything only in the last.
The roofline, with warm caches, is 6.9, a fifth of this. The shares are from before the huge pages.

| Share of a host | |
| --- | --: |
| Links' reads and writes, with TLS and the lab's emulator | 23% |
| Scheduler | 8% |
| Signatures | 12% |
| Pipe and mailbox, of which the pipe's two system calls a tick are 3% | 14% |
| Allocation and collection, partly within the others, and mostly for frames | 9% |

The rest is the relay, its log and the channel. A host has 22 ticks a second, but 96 batches of events and 195 context switches, where the prototype has 66. Each frame from a neighbour still wakes it, only to wait for the tick.
