# What a full hub and an opener spend their time on

**Problem.** Of a traced round of 2,003 ms under attack at full size, 392 were queues and work at hops, and 213 the opener's.

## The profile

Per cent of eleven hubs whose two slow cores were full, before the changes below. The run was traced.

| Ed25519 checks | Scheduler | Sockets | Allocation | Collector | Hashing | BLS | Signing | The trace itself |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 18.5 | 8.9 | 7.5 | 8 | 4.6 | 3.7 | 5 | 1.7 | 2.7 |

By the callers, about 14 points are the emulation's own clocks, copies and sleeps, most of the scheduler's among them. A slow host is made to wait for those too, so the lab's hubs are slower than they claim. We left that as it is.

**A wrong guess:** that long pieces of work fill the queues. We timed each turn of the loop on 118 attacked hosts with messages. A turn took 104 µs, and the longest of 520,000 took 2.2 ms.
A frame that comes during one waits 90 µs for its end, or 0.45 ms on a slow host. Queues of 3 ms therefore come from full cores, and only less work shortens them.

## Each change by itself

| Change | Gain | Kept |
| --- | --- | --- |
| [Tables of our own](ed25519-library.md#tables-of-our-own) | a third of each check, and 4% of an attacked host's CPU | yes |
| An opener's checks and sums go before the shares that its host owes other rounds | Its part of a calm round fell from 82 to 77 ms, and from 77 to 71, on 48 hosts eight times slow, side by side. The round fell from 415 to 415, and from 389 to 379 | yes |
| A busy host collects at most every 2 s, within 64 MiB of garbage | On one hub of messages the collector fell from 8.3 to 5.9% of 120 samples, which is within their noise. Its memory rose from 67 to 82 MiB, and the median host's did not. Not measured at full size | yes |
| Huge pages for the program's code; for its constants too | 0 to 2% of the CPU; 1 to 7% for 5 MiB, in four runs side by side of 30 hosts | no. It helps where many hosts share a core, which is the lab |

## Not built

| Idea | Why not |
| --- | --- |
| Leave the note of the log's end out of each sync, by syncing a range | 118 syncs at once took 4.8 ms for 5.7, with a third fewer blocks. But a power cut can tear the last sector of both copies, and then only a recent note shows the loss |
| Write the log past the cache | Linux throttles the write-back of hosts that share a disk, and direct writes escape that. A real host shares its disk with nobody |
| Lines of the Miller loop in affine form, with one inversion a step | The library's inversion takes 8 µs, so a batch would pay 540 µs to save about 35 a pair |
| A hash to the curve with one inversion, not five | 1.8% of a calm host and 0.4 of a hub, by the profile, for a map of our own |
| Shares on the faster library's multiplication | About 3.5% of a calm host, by count. The seat's key would meet formulas of our own, and code that is constant in time only on some processors |
| Cut a junction's fixed costs for each parcel and batch | On 118 attacked hosts, taking parcels was 0.35% of the CPU, briefing the sorter 0.41, and acting on its results 0.27 |
| Check a neighbour's own seal only to blame it | A liar could send one false item under a false seal, and leave no proof |

A flooded step still costs its opener about 200 square roots and as many checks of bundles, 7 ms of a server's time, beside 1 ms of pairings.
A sum that passes proves each bare share in it, so the checks of those bundles could wait until after the step. That has not been tried.
