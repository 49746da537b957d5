# Where the link emulator waits

A round crosses about 78 hops, and the emulator runs inside each host, so its lateness adds to every timing
and its CPU to every cost.

## The choice

The reader waits, and the writer does not. Each write crosses the real socket at once behind a 16-byte stamp,
and the host's own reading goroutine sits on it until it is due.

The usual design, a queue and a goroutine at the writer, was not built. A host that has just flooded a motion goes
on to sign its ballot on its only thread, so its frames would leave late for a reason that no real link has. A kill
would also take back bytes that were already on the wire.

Between machines the stamp's clock is another one. The reader takes the least age that it has seen as the clocks'
difference, and lets that estimate rise by 100 parts in a million. So the real delay adds to the emulated one.

## Timers

| Waiting 2 ms on an idle process (`BenchmarkLateness`) | Late by, p50 | p99 |
| --- | --- | --- |
| a timerfd on Go's poller, with the socket's write and read | 54 µs | 178 µs |
| `time.Sleep` alone | 228 µs | 399 µs |

On real hosts the difference is near the noise. With grid30, one authority and 20 rounds a run, on a machine with a
load average over 40, the median time to a tally was 48.6, 44.1 and 43.3 ms with the timerfd, and 51.4, 44.6 and
52.2 ms with `time.Sleep`, run alternately. CPU was the same. The timerfd stayed: it won each pair, and it also gives
silence, deadlines and closing one place to wait.

## A trick that was not worth building

Each frame wakes the reader twice: when it comes, and when it is due. On one machine the writer could arm the
reader's timer through a shared descriptor, and save the first. We expected that to matter. But at 200 logged messages
a second on grid30, a host took 0.081 and 0.082 core with no delay, and 0.087 and 0.081 with 2 ms.

The same look found a larger cost. The profile accounted for only about half of the CPU that the kernel had counted.
The threads' own counts showed Go's monitor thread with a quarter of the CPU and 12,000 of 19,000 context switches.
Package `socket` came of that.

## A mistake

Bytes in flight wait in the kernel's socket buffers. When the emulator moved to the daemon's own sockets, which cap
unsent bytes at 8 KiB, a test that wrote 200 kB ahead of its reader hung. The test was right about the product: a
long, fast link would have been held below its rate. Each emulated socket now makes room for its delay times its rate.
