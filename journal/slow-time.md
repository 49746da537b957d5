# Slow time

**Problem.** What a flood costs shows only at full size, and 800 hosts need about 150 cores.

**Choice.** `qmesh-lab run --dilate N` slows Go's own clock in every process of a run, and makes work, links and syncs take N times as long too.
Go reads the time from the kernel's vDSO. A C constructor in the lab hands the runtime a copy of its symbol table, in which the clock is divided by N.
The product has no line for this. The loop's `Machine`, which the fake clock needs anyway, scales the two things that only the kernel times.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Scale the scenario's times | The protocol's own constants, such as the tick, would stay as they are |
| Give the loop a slow clock | The daemon and the client library read Go's clock in about 80 other places. The library even compares it with its host's. Each new reading would be a silent error |
| Build the lab with a patched runtime | It would be exact. But a run would need the source and a toolchain, and the patch one version of Go |
| Replace the clock under the runtime | It works from any binary with cgo, in 60 lines. Go's timers still ask the kernel for true waits, so they ring early and are set again |

Those early wake-ups were two thirds of an idle host's CPU at N = 16: about 8 ms a slow second. Hosts now get N times the timer slack too, which is also the faithful amount. What that gains by itself was not measured.
The emulated processor and disk sleep on a timerfd, which rings once.

A sync is lengthened by the disk's median, which the lab measures first. Multiplying each sync's true time would multiply the queue of 800 hosts at one disk.

## Its error

Four cores of a shared virtual machine (AMD EPYC), whose other cores were busy. Each row is one pair of runs, made side by side.

| Mesh | N | Median round, ms: true; slow | Core a host: true; slow | `cost.queued_share`: true; slow |
| --- | --: | --- | --- | --- |
| 7 hosts, no messages | 4 | 41; 40 | 0.024; 0.033 | 1.0; 0.2 |
| `grid30` with messages, `cpu_slowdown = 5` | 4 | 197; 199 | 0.059; 0.077 | 0.8; 0.1 |
| the same | 12 | 190; 226 | 0.058; 0.089 | 0.7; 0.02 |
| the same at a server's speed | 4 | 105; 66 | 0.050; 0.069 | 3.6; 0.4 |
| the same, with a true run that another run disturbed | 12 | 142; 62 | 0.047; 0.077 | 5.9; 0.1 |

- **CPU reads 1.3 to 1.6 times too high,** and more as N grows. The emulation's share is 2 to 13 points larger. The rest is probably cold caches and smaller batches.
- **Work takes too long by as much,** since waits follow the CPU used. With slow hosts at N = 12, the mean round spent 74 ms on it, not 45, and the median round was 19% too long.
- The last two rows measure the true run's own error. Thirty hosts that all wake at once wait for four cores, at under half of their use. `cost.queued_share` was added to show that.
- Two errors may cancel in the second row: more work, and less queueing.

Nothing was held against a true run of the same build at full size. e5688a2 has nearly the same vote path, and ran `half-droppers` on 320 cores:

| | e5688a2, true, 40 s | 39a39f3f, N = 80 on 4 cores, 10 s |
| --- | --- | --- |
| Core a host; in the worst period; busiest | 0.18; 0.205; 0.60 | 0.245; 0.313; 0.76 |
| Owed rounds missed | 15 of 564, 20 of 572 | 0 of 167 |

So slow time did not show the misses. The run had only three attacked periods, and no machine lost time to others. Agents are also N times too fast. Do not take a dilated run's zero for proof.

## What the emulation costs

A profile misses most of it, since a wake-up is charged to the scheduler. So each host times 16 wake-ups and clock readings at its start, and counts them from then on.
That gave 10% of the CPU in the large run, where the profile shows 5% in the lab's functions and 13% in the scheduler. In true runs it gave 2 to 7%, and 9 to 13% with `cpu_slowdown = 5`.
A slow host is made to wait for that time too, as it always was.
