The mailbox's own clocks were replaced by [mail-tick.md](mail-tick.md).

# Writing less, and waiting less

**Problem.** Most of a host's writes were payloads that were consumed within 300 ms. A lone message between neighbours took 52 ms to its receipt, and 100 ms if it followed another.
One stream reached 1.2 to 3 MB/s.

**Writes.** A save now waits 25 ms for each run that has come since the last, up to 0.75 s, and a host that reaches the limit writes only runs that old. A fixed delay would have made a quiet host's
`queued` slow. Waiting for a pause in the traffic was not built, since agents that tick every 35 ms pause all the time. Plain calls and `prompt` batches write their own pair's runs at once, and nobody else's.
A stream's row must stop before its first unwritten run, or a crash would turn the library's resend into a repeat of something that is gone.

**Lone messages.** Every stage rested after its last batch, and none could tell an agent that awaits each answer from a steady stream of single messages. Only the sender can: it has nothing else unfinished.
That flag travels with the run, and each stage on the two hosts then acts at once. A token bucket in the relay was the other option. It would let any light load cause more frames, and still run dry in a long exchange.
Relays between the two still wait to fill frames.

**Streams** were held by the same wait, twice for each window of 256 KiB. A half-full window between neighbours now skips it.

| `BenchmarkNeighbours`, on loopback | Before | After (9caa8ea) |
| --- | --: | --: |
| one message, to its `consumed` receipt | 52 ms | 2.0 ms |
| one after another | 100 ms | 0.7 ms |
| a stream of 160-byte messages | 1.2 MB/s | 28 MB/s |
| a stream of 64 KiB ones | 3.0 MB/s | 29 MB/s |

**CPU did not halve.** `message-load.toml` on `grid30`, alternating, two runs each: 0.058 and 0.064 core a host at 6679ffd, and 0.052 and 0.050 at 7156ea7. The median host writes 0.10 MB/s, and
the busiest 0.6, which is its log. In a profile on `grid118`, the channel and the mailbox take 15% of a host, the API 10%, and allocation and collection, partly within those, 15%. The rest goes by frames: system calls, signatures
and the scheduler. Larger batches at the sender would cut packets, but relays already use up the 250 ms that a message may take.

**Three answers for one message.** A sparse flow drew an acknowledgement, a status for the disk and a status for the confirm, and each status was acknowledged in turn. On 2 Mbit/s rings that was more than the messages themselves.
An acknowledgement now waits 100 ms for the confirm (a46cfb9). A drawn scenario in which 1,057 owed messages had expired lost none in one run after that.
