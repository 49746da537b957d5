# What a busy host's wake-ups cost

**Problem.** At the full message load a host used 0.08 core against a goal of 0.06, and Go's own profiler accounted for
under half of it. `perf` showed the rest: the runtime's monitor thread took 17% of all CPU, and waking it 4% more. It
sleeps while the process is idle, is woken by the next system call, and then polls every 20 µs.

Each row is two builds run at the same time: `message-load.toml` on `grid30` with 2 authorities, 10 s, one run each. The
machine was shared and overloaded to a varying degree, so compare only within a row.

| Change | Core a host, before | After | Kept |
| --- | --: | --: | --- |
| Raw reads and writes on sockets, which never block (1faa9d4) | 0.084 | 0.063 | yes |
| A timerfd for the loop in place of a Go timer, and mail's two clocks running with other events (a7b4b15) | 0.082 | 0.071 | yes |
| Statuses and syncs at most 150 ms apart, not 100 (a7599ce) | 0.053 | 0.050 | yes |
| `GOGC=200` | 0.050 | 0.049 | no: 5 MiB more a host |
| The client writes a gRPC message and its prefix in one call | 0.056 | 0.056 | no |

**The risk in raw calls.** Only the monitor thread interrupts a goroutine that computes for long. So a worker wakes it on
purpose when it starts.

**A light load was as dear as a full one.** Batches first earned a pause of 5 ms an item, so that a quiet stream would wait
for nothing. Below 200 items a second that never adds up to a batch, and a host synced for nearly every message: 0.059
core at 300 logged messages a second. A pause of at least a quarter of the longest gave 0.040 (3410f09). The first message
after a quiet spell still waits for nothing.

**What is left** is flat. By `perf`, after the second row: taking frames 20% (a third of that signatures), link sockets 11%,
the scheduler and poller 11%, the API's HTTP/2 and protobuf 13%, the store 6%, sealing frames 6%, garbage collection 6%,
the monitor thread 5%, and the channel and mailbox themselves 15%.
