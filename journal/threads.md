# Threads for a busy junction

**Problem.** One build missed no round in one full-size attack, and a third of them in the next. The mean machine was 55% busy, and the profile was flat.

**Wrong guesses.** We blamed the network between the machines, then the sockets' windows, then the size of a frame. The thread that carries a machine's traffic never took over a third of a core.
Receive buffers of 512 KiB changed nothing. Frames of 96 KiB, in place of 32, gave 37 and 22 missed rounds against 39 and 20.

**How we knew.** Counters for each host showed that bundles waited only at a handful of junctions, for up to 2 s and on all their links alike. Their loops were 90 to 99% busy. They stood on virtual machines that got
only a half to three quarters of their cores' time, and those changed from run to run. With 30 relays dropping, such a junction is often the only honest way. Checking bundles was 27% of its work, and its links 14%.

**Choice.** A host that has used half a core in the last quarter of a second runs three threads for the next 3 s (64a146c). A batch of 48 bundles or more is checked beside the loop (c87a570).
It goes by the time that the process was given, and not by how late it runs. On a machine with no core to spare, no host gets half of one, and more threads would only cost.

Each figure is one run on 320 cores, and the runs of a row took turns.

| Change | Scenario | Without | With |
| --- | --- | --- | --- |
| Three threads at every junction, and two share each large batch | `half-droppers`, 14 s | 5 of 216 rounds and 1,526 messages missed. A bundle waits 6.4 ms at a junction. 0.207 core | 4 of 220 and 4 of 218, and no message. 3.8 and 5.3 ms. 0.216 and 0.215 core |

| Change, on other machines each time | Scenario | Before | After |
| --- | --- | --- | --- |
| The batch is checked beside the loop | `thirty-central` | The median junction's loop is 48% busy, and the five busiest 90 to 99% | 33%, and 60 to 86% |
| That, and [a limit on each origin's bulk](fair-queues.md#a-fair-share-of-the-processor) | `long-chains` | 248 of 698 missed, and no recovery | 38 of 592 with one machine at half speed, and later 6 of 993 |

Sharing a batch between two threads lost, since the loop still waited for it. Commit 64a146c has it.

**What is left.** The busiest loops spend their time on frames: decoding, signatures and queues. `thirty-central` still fills them.
