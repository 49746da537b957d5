# What fills a slow hub?

**Question for full-size runs.** Which work fills the busiest hosts in `field-hardware`, how far are we from the prototype on the same machines, and how true is [slow time](slow-time.md)?
One machine cannot say: slow time is what is to be checked.

Each figure is one run on 40 virtual machines of 8 cores, with throwaway counters and `perf`. The first two rows are of one set of machines, and of 242e37d0.

| | Calm round, p50 ms | Calm CPU, ms a period: mean host, busiest | Attacked CPU | Owed rounds missed |
| --- | --: | --- | --- | --- |
| The prototype | 287 | 133, 212 | 224, 650 | 0 of 136 |
| `half-droppers` | 570 | 255, 700 | 450, 1,280 | 28 of 249 |
| The prototype on slow hosts, the same set | 459 | 175, 314 | 291, 566 | 0 of 136, with a p99 of 1,849 ms |
| `field-hardware`, the same set | 1,500 | 285, 500 | 270, 550 | 134 of 210 |
| that, with no history, and a cheaper emulation | 1,300 | 275, 480 | | nearly all attacked |
| and no messages | 850 | 183, 360 | 250, 480 | nearly all attacked, though only one bundle in 16 was checked |

Our busiest is the mean of ten hosts. Slow time gave 348 ms for a calm round and 1,129 for an attacked one, where these machines take 570 and 1,400.
It leaves out the wait for a core, and here 20 hosts share 8, so it is 20 to 40% too quick. The builds differed too.

## Findings

- **The profile is flat.** Calm: frames with their sockets and the scheduler 35%, checking BLS 13, the store 11, signing shares 9, history 8, messages 8.
- **The emulation slowed itself.** Its clocks and sleeps woke Go's monitor thread, for a fifth of a slow host's time. Now they do not. It still charges the loop for all work outside jobs, which a real host would share between two cores.
- **The prototype's emulation is kinder.** It sends a frame and then waits for the work that made it. Ours waits first, which adds about 1 ms at each of some 200 hops. We left ours.
- **A frame with a vote took only 256 bytes more.** A busy hub has a vote for every frame, so bundles and messages starved. On a fast link they now ride along. Not measured by itself.
- **Long pieces of work matter more than their sum.** A slow host's loop is half full, and a frame still waits 3 ms for it, and 9 at a hub. A hop costs 130 to 190 µs of true CPU.
- **History came in a burst** on all hosts every 4 s after a start. The slowest calm round took over 1,000 ms in those periods, and 600 in the others.

## What `field-hardware` needs

An attacked hub wants all of two slow cores: a third for messages, a quarter for bundles' signatures, and the rest for frames. So messages must give way altogether, frames must use the second core, and floods must end after one step, which [inquests](inquests.md) could do if cut-off openers stopped flooding.
First of all, a calm step must fall from 430 ms to about 200.
