Audits no longer heed overload, and forks are compared across restarts: see [guilt-and-keys.md](guilt-and-keys.md).

# Auditing: who checks a log, and how much of it

Audits may take a tenth of a host's CPU and bytes. A fork or a falsified log has to be proved within 10 s, also when all of
the culprit's witnesses collude. All figures here are from a shared 32-core machine with a load average between 60 and 330, so
CPU figures are noisy. Bytes and simulated times are exact.

## Naive auditing beside ours

`BenchmarkAuditCost` in `internal/protocol/audit/witness`: 30 simulated hosts on grid30 with real signatures, each logging 5,000 messages of
160 bytes a second, one to a packet. It has no sockets or disks. The naive scheme signs each message for the next hop, and sends
the whole log to five witnesses, who check every signature again. It runs on top of the same frames.

| Scheme | Cores a host | kB sent a host a second | Bytes over no audits |
| --- | --- | --- | --- |
| signed blocks, no audits | 0.010 to 0.013 | 781 | |
| ours, 1 block in 100 replayed | 0.011 to 0.014 | 798 | 2% |
| ours, 1 in 10 | 0.013 to 0.016 | 854 | 9% |
| ours, every block, by one witness | 0.017 to 0.018 | 1,160 | 49% |
| naive | 0.69 | 5,369 | 6.8 times |

Ranges are of three runs. The naive row is one run, some commits earlier, when no audits took 786 kB.

On real processes, with audits switched off by a one-line change for the comparison (one run each, at b92498d):

| Scenario | Cores a host, off | On | The hosts' own count of CPU | Of bytes |
| --- | --- | --- | --- | --- |
| `message-load.toml`, 12 s | 0.0671 | 0.0693 | 2.3% | 1.5% |
| `first-rounds.toml`, 24 s | 0.0111 | 0.0140 | 5.9% | 12% |

The hosts' own count leaves out the frames that carry audits. That hardly matters under load, where audits ride in frames that go
anyway. With votes alone it is most of the cost: audits add 0.003 core a host, a fifth of a small total. On an idle grid118 they
die down to 0.09 frames a host a second.

## Checking each signature once

With votes alone (`versus-cometbft.toml`, 12 cores), replays were 19% of the profile: each receipt's signature was checked on its own.
An answer's signatures are now checked in one batch, each only once, and not at all if the header is from the auditor's own log or
from a frame that it has accepted. The batch only clears headers, so every accusation still rests on a single check. Two runs of 24 s each:

| | Replays in the profile (one run) | The hosts' own count of CPU | Of bytes | CPU-ms a round |
| --- | --- | --- | --- | --- |
| one at a time | 19% | 15.6%, 15.4% | 38% | 1,214, 1,204 |
| batched | 8.3% | 11.0%, 11.1% | 38% | 1,227, 1,205 |

The audits' share fell, but the total did not move, and we do not know why; the machine was shared. So the goals of 1,100 CPU-ms and of a tenth
are still missed at this load. The same blocks are asked for as before, so the bytes and the time to detect are unchanged.

## What sampling costs in time

`BenchmarkTimeToDetect`: a host with 50 flushes a second falsifies a share of its blocks. Median and worst of 40 seeds, in
simulated seconds.

| Share falsified | 1 in 100 replayed | Every block replayed |
| --- | --- | --- |
| all | 0.8, 1.2 | 0.7, 1.2 |
| a fifth | 1.2, 4.0 | 0.9, 2.9 |
| 1 in 100 | 16, 97 | 3.5, 10 |

Full replays at 1 in 100 could never meet the 10 s alone: 500 blocks give 5 samples, which miss a fifth a third of the time. The
first column comes from the neighbours' spot checks. They ask for *brief* records, which have the same root but no lists of
packets, and travel one hop. So six blocks a second are affordable whatever the load.

## Forks: neighbours compare directly

The starting design had neighbours send checkpoints to the witnesses. That fails if the witnesses collude, and it is slow, because a
quiet host takes long to reach a fixed height. Neighbours already hold every head of the chain, so any one signed header from another
neighbour can be compared. Time to prove a fork on simulated grid118, median and worst of 30 forkers:

| The forker and its neighbours send | Checkpoints only | With neighbours comparing |
| --- | --- | --- |
| every 20 ms | 4.5 s, 6.8 s | 0.6 s, 1.1 s |
| every 2 s | 60 s, 66 s | 2.2 s, 5.5 s |

The first column is the same code with the comparison switched off. Both are kept: checkpoints also reach across a forker that
is a cut vertex, and they commit a host to the blocks that are then replayed.

Witnesses are drawn from the 15 nearest hosts and not from the whole mesh, since each hop is paid for. A clump of compromised hosts
is therefore more likely to hold all of one host's witnesses, which the neighbours' comparison makes harmless.

## Wrong guesses

- Elapsed time would do for the CPU count. On a crowded machine it reported 59%, nearly all of it waiting for a core. It now reads
  the thread's CPU clock.
- A second reader sees what was written. The lab's disk keeps unsynced writes in the process, as it must to lose them, so honest
  hosts could not serve blocks that they had just written. The open segment is now read through the handle that wrote it.
- A round's burst of frames was making links look busy, and that was the cost with votes alone. Counting only steady traffic as busy
  took regional votes on grid118 from 0.0101 to 0.0099 core a host, against 0.0084 with no audits. The cost is in the spot checks
  that the 10 s needs. The rule stayed, as it is no worse.
- A timeout is worth reporting. `every-proof.toml` missed 63 owed rounds at seed 4 and 8 at seed 5 while the machine's load average
  was 270 to 580. Every offence was still proved. Audits are the first packets to be dropped in overload, and each timeout asked for a
  detour or a flood, which is more load. A host whose own ticks come late now holds those back. How much of the collapse that was
  has not been measured.
  Afterwards seed 4 broke no promise, and seed 5 still saved 9 owed rounds up to 0.4 s late, at a load average of 260. A simulation with
  the attackers of seed 5 on the same hosts and links, but no messages and no limit on CPU, saved every round within 340 ms. That
  points to the crowded machine, and does not show it.
