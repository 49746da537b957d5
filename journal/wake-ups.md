The pauses between batches were replaced by [bulk-tick.md](bulk-tick.md).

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

**Pairings wake the monitor too.** Any call into C or any sync does, and it then polls every 70 µs: its 20, and the kernel's
timer slack of 50. It also takes the loop to another thread if the call lasts two polls, which even a signature does. It was
3% of a profile of votes alone, so we expected that much from a larger slack. Three runs each of `first-rounds.toml`, 10 s, no events:

| Timer slack | CPU-ms a round | p99, ms |
| --- | --- | --- |
| 50 µs | 479, 490, 453 | 672, 712, 600 |
| 500 µs | 431, 445, 416 | 527, 560, 533 |

One run at 2 ms was within the noise of 500 µs, and a sync can hold the loop for two polls, so we took 500. A timerfd ignores slack.
Slack belongs to a thread, and the monitor starts before `main`. So the host cannot set it without running itself again, and
the service unit and the lab set it instead.

**Who runs first.** The goroutine woken last runs next. That was the store's, which then kept the thread while the frames of the same
batch waited; a signing job could also come between two links' writers. Both now yield once first. With one round at a time on 300
hosts, the median was 170 ms before the store's change and 168 after, which is within the noise. Each step takes about 52 ms against 40 of wire.

**Less garbage helped, and more room for it did not.** The store grew a new buffer for each sync, a sixth of all bytes allocated
under the full load. With that and smaller ones gone, 4 MiB of ballast (da0a284) gave 0.0590 and 0.0569 core against
0.0597 and 0.0571, and was taken out again.

**What is left** is flat. By `perf`, after the second row: taking frames 20% (a third of that signatures), link sockets 11%,
the scheduler and poller 11%, the API's HTTP/2 and protobuf 13%, the store 6%, sealing frames 6%, garbage collection 6%,
the monitor thread 5%, and the channel and mailbox themselves 15%.
