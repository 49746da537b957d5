# Why did slow hosts still miss rounds at full size?

**Questions for full-size runs.** After the redesign of frames, the loop and junctions, does `field-hardware` miss an owed round, which pace of bundles is best, and what fills a hub now?
How many of the misses are due to machines that lose their time to others? Do the five attacks at a server's speed, `growth` and `stall-and-recover` keep every promise?
[Slow time](hub-time.md) on one machine is 20 to 40% too quick, and the prototype itself has only 6% to spare.

Each row is one short run on 40 virtual machines of 8 cores, with throwaway counters. "Lost" is the share of its wanted time that the worst machine did not get. A step is the median of the two after the tally, in the second attacked period.

| Build | Attacked periods | Lost | Flooded step, ms | Owed rounds missed |
| --- | --: | --: | --: | --: |
| [Waybills](waybills.md), with messages as before | 3 | | 650 | 57 |
| the same with no messages | 2 | | 415 | 9 |
| Hubs hold messages back | 7 | | 460 | 27, and 23 |
| A tree is judged by its pace, and a long batch fills its links | 5 | 67% | 420 | 15 |
| the same, without the eight machines that had lost most | 5 | 56% | 450 | 5 |
| The first list leaves at 250 ms, not 320. Openers hurry their voters' bundles | 9 | 71% | 525 | 118 |
| the same with no hurry | 2 | 58% | 430 | 0 |
| the same with much hurry | 2 | | 430 | not judged |
| the first of those three, with 3 ms between a junction's batches, not 10 | 2 | | 365 | not judged |
| 3 ms and no hurry | 3; 12 | 53%; 52% | 450; 430 | 15; 27 |
| 3 ms and hurry | 3 | 44% | 370 | 0 |
| No gap and no hurry | 3 | 44% | 360 | 0 |
| Floods go on while a tree is slow and lossy, on processors a third slower | 10 | 63% | 495 | 97 |
| the same on mixed processors, with no gap only on slow hosts | 10 | 49% | 410 | 4 |
| the same on other such machines, with longer windows for messages | 10 | 62% | | 46 |
| and with no rest between slices of messages, of which 99.2% then came, not 97.5 | 10 | 60% | | 34 |

Three machines' records were too large to fetch in the runs that were not judged. [Performance](../docs/performance.md) has the release's whole runs.
On the machines of those, and straight after the third run of `half-droppers`, version 4 missed 72 of 562 on that seed. It used 0.261 core in its worst period, and wrote 1.3 MB/s.

## What each change does

- **No gap between a slow junction's batches: about 70 ms a step.** We had guessed that a full hub needs larger batches. They form by themselves while the last is sorted, and the gap only delayed the 200 junctions that are not full.
  At a server's speed it gains 35 ms, and costs 18% more CPU. So only a host that uses half a core drops the gap.
- **A link's room was offered once a batch.** On a starved machine a batch took 100 ms, and bundles waited up to 1.2 s beside an idle link. They now wait for about two batches.
- **The first list.** Trees that had brought half a quorum were waited for until 470 to 700 ms. Judged by their pace, the median list leaves at 250 ms, and a quorum is in at 620 ms, not 850.
- **Leaving floods too soon** caused over half of the 27 misses of the long run. A detour on slow hosts is no quicker than a flood, and when it loses a few ballots of a close vote, no time is left for a list.
  So slow hosts now flood for as long as such an attack lasts, as the prototype does.
- **Suspicions fade in 10 s,** so a tree strayed back to its droppers and paid a second timeout. An opener now keeps the tree that worked, and tries the next beside floods.

## Tried, and dropped

| Idea | Result |
| --- | --- |
| [The opener says how long a bundle may wait](patches/bundles-hurried-by-the-opener.patch) | The wait fell from 75 to 48 ms, and a third more bundles took that back. The older rule, by the time left, went too |
| [A late round uses its tree beside the floods](patches/tree-beside-late-floods.patch) | It hardly ever applied |
| [Full hubs check records at the deadline](patches/records-on-full-hubs.patch) | Not run. A hub's own breakers would trip 0.6 s later |
| Leaving out the noisiest machines | The loss follows the load, and not the machine. No other figure leaves any out |

## What is left

- **The machines decide.** A machine that loses half of its time delays each frame by 20 to 60 ms, even when calm. An authority whose only honest way crosses it misses its rounds.
  The first run on new machines was always the worst. Touching their memory first did not cure that.
- **A mesh whose calm rounds take half of the deadline counts as strained.** Its openers list the missing only after 1 s, and the first two attacked periods are lost. That is the guard against storms after a stall, and it explains the 118 and the 97.
- **A hub uses all of its two cores under attack.** Its profile is flat: sockets and TLS 16%, the scheduler 10, sorting bundles 17, frames 15, pairings and shares 13, messages 5, the emulation's poller 5.
  Hubs therefore hold messages for seconds, and senders behind them are refused.
- **CPU does not fall as an attack goes on.** At a server's speed half of the openers have a tree again after 10 s. But five that are cut off keep flooding, and so do the voters that trees miss. A voter then sends nearly as many bundles, only smaller ones.
- **Untraced.** In one whole run a standby's claim made the acting host refuse a round. In another a round failed before the attack.

## A change to the lab

Between machines, the real network's delay came on top of the link's. It now counts as part of it, so a round trip is never shorter than the scenario says, and seldom longer. A third of the frames cross between machines, whose round trip is about 2 ms. Figures from before it are slower by that.
