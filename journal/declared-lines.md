# Going by each link's declared rate and delay

**The problem.** Paths counted hops, and a link learned its rate only by stalling. Thin backups drew votes, a queue could hold a minute of old ones, and an idle host on a cellular spur used 4.5 GB a month.
[The manifest](lines-in-the-manifest.md) now has the figures. Runs are played unless marked, and single unless a row has several figures.

## Prices

A link costs 2 ms, its delay and the time for 4 KiB, over the same for the median link. So a mesh whose links are alike keeps its paths, and the prices of suspicion keep their meaning.

| Rule | Why |
| --- | --- |
| At most 30 hops | A suspect at even odds costs 100, and must still send a path over the thinnest link |
| 20 more for a backup | A T1 costs 7 hops in `mixed118`, which is less than many a ring of microwave |
| A link in a dead end costs one hop | No path has a choice there. At its true price, a search for one cellular voter crossed the whole mesh first |
| An avoided relay costs 400, on the way out | That is below a lost link, and leaves its own votes and messages their usual price |

An opener used to balance all authorities' trees over all hosts. It now takes those with a host on its own trees, and each search ends at the last voter.
In `BenchmarkPlan` one plan went from 4.5 to 1.3 ms at 300 hosts, from 174 to 9.5 at 1,951, and from 1,769 to 31 at 8,387. Two openers' plans can now differ where their regions overlap.

## Pacing

On a line of 8 Mbit/s or less, bulk leaves at the declared rate. Behind a modem whose buffer takes everything, the slowest vote on a full 256 kbit/s link went from 5.2 s to under 0.25 s.
Packets of rounds and audits now go stale in a queue, as messages did: 198 kB of votes still waited 4 s after their cause had ended.

**The first version lost messages.** These are the owed ones missed in `radio-bursts` on `grid118`, with two authorities for 21 s. Builds that differ in nothing that matters vary by about 400.

| Build | Seed 14 | 2 | 3 |
| --- | --: | --: | --: |
| Prices alone | 844 | 275 | 1,208 |
| Pacing, with frames of 10 ms | 1,994 | 1,113 | 2,406 |
| And the brake learns no rate near the declared one | 1,685 | 1,310 | 2,195 |
| *On a later base:* no pacing | 593 | 349 | 1,333 |
| Frames of any size | | 140 | |
| Frames of 25 ms | | 556 | 1,386 |
| And a flow's turn is a sixth of a frame (kept) | | 166 | 1,294 |
| And a flow gathers messages for half a round trip | 1,119 | | 919 |
| And a burst is trusted with an eighth of the declared rate (kept, without gathering) | 954 | | 664 |
| Gathering, and each sender draws up to two hops on each link's price | 642 | | 921 |
| Frames of 25 ms, and no refusals at all | | 473 | 1,405 |

**Wrong guess:** that the brake's margin was the loss. Without it the links were fuller, and as many were missed. It was the frames' size: inclusion proofs took 27% of one full link, and small frames split their groups.

**At full size nothing helped** ([the trials](patches/room-for-messages.patch)).

| `radio-bursts`, owed messages missed | Seed 14 | 15 |
| --- | --: | --: |
| Prices alone | 6,297 | 4,094 |
| As kept | 7,108 | |
| And gathering for a round trip | 6,932 | |
| And drawn prices | 7,888 | |
| And a second more before a queued path times out | 6,236 | 4,558 |
| That, with no trust in the declared rate | 7,803 | 3,445 |

A declared rate says what a link carries, and not what other flows leave of it. On a mesh whose links are alike it tells a sender nothing, so windows, trials and detours all stay.

## A link that is slower than declared

Its end reports it once the kernel's gauge, or the brake twice in a row, shows under a quarter of the rate. It then costs 25 hops more, for two minutes after it was last full.
Only traffic shows a recovery. Probing would fill the link for those who have no other way, so it was not built. A link that is slow and never full is never named.

On real hosts and TCP, a 2 Mbit/s chord of a ring fell to 200 kbit/s under four authorities with motions of 8 kB. A third host named it within 12 s and for all 168 s, and 335 of 336 rounds were saved in time.

## Idle spurs

1 GB a month is 386 bytes a second, both ways together. The link's own heartbeats took 262, and each heartbeat of the watch moved two logs that were then audited.
By arithmetic, auditing the outer host every 4 s needs 470 with nothing else. So **the aim and the usual pace of audits cannot both hold** on a spur that carries nothing.
The first vote, message or proof in either direction brings back the usual pace, and the blocks since the last check are among those drawn.

| `idle` on `mixed118`, mean 256 kbit/s spur | GB a month |
| --- | --: |
| Before | 4.5 |
| The watch beats every 32 s, and the link every 2 s | 1.6 |
| The link every 3 s; the outer host checks one block of the inner, and sends no checkpoints | 0.90 |
| The watch and the audits every 64 s (kept) | 0.68, and 0.87 for the worst |

| A real voter of four idle authorities, IP bytes | GB a month |
| --- | --: |
| The watch every 64 s | 2.65 |
| History's routine questions do not wake the spur | 1.21 |
| The spur's host asks them a quarter as often, and is asked last (kept) | 0.73 |

**Wrong guesses.** That a mesh with no authorities is what "no rounds" means: history's comparisons, a few a minute, kept the audits at their usual pace.
And that traffic which comes is enough to wake a spur: a voter whose clock is behind answers no call, so its neighbour rested, and never told it the time.

**The price.** On a spur that rests, a falsified log or a wrong clock shows after about a minute, and a neighbour that keeps its connection but sends no frame is lost after 71 s.

## What a second test found

A model-run tester that had not written this counted each thin link's bytes by port, in `slow-mixed`.

| Found | Change | Gain |
| --- | --- | --- |
| On lossy spurs some ballot of most rounds waited for TCP, and counted as missed. The next round flooded, took the backups and made suspects | [`resent.go`](../internal/protocol/vote/gather/resent.go) gives it TCP's time | Calm calls that order a flood, on a backup: from 6.5 to 1.5 kbit/s |
| Spurs were witnesses of their hubs | The draw goes by thick links first | Audits towards a spur: from 17 to 10 kbit/s |
| A witness's search entered every dead end | It does not | Up to 65 kbit/s of a spur, in a collapse |
| A resting spur was checked just before its heartbeat came, so a falsified block could last 83 s and more | It is checked as that comes | At most 69 s in 12 phases |
| A bundle took each reply into the others' regions, where its call was unknown. From there it crossed its voter's whole home, with the backups | [It keeps to the lean ring](../internal/protocol/vote/gather/unordered.go) that its ends share | With 40 regions of `mixed800` all flooded, a host's bytes fell from 403 to 297 kB/s, and a backup's bundles from 380 to 40 kbit/s |

**Rejected: frames that stand alone on a spur** ([the patch](patches/frames-alone-on-spurs.patch)). A neighbour is sent the root of each block, so a hub's log takes 15 to 85 kbit/s of each of its links.
Without those a test's busy hub sent its spur 22 kbit/s and not 92. But the spur's host could no longer prove a chain that is broken towards it alone. A log with short proofs of consistency would save both.

**Wrong guess:** that the rule for TCP had caused a collapse of seed 31002, which came in the first two runs after it. Lists of the merely late were going wide. That was mended apart, and the two were never run one without the other again.

## Where it stands

[A later check](links-checked.md) has fresh seeds, and a split that real hosts did not get over in time.

With 1% loss on links of 1 Mbit/s or less, on seeds 68101 to 68103. No voter went without its say or its tallies, and no message was missed.

| | Owed rounds missed | Clear votes, p99 ms | Close votes | Mean calm backup | Mean spur, kbit/s with messages |
| --- | --: | --: | --: | --: | --: |
| `mixed-links-small`, real hosts in time slowed 3 times | 0; 0; 0 | 547; 465; 545 | 678; 674; 393 | 4% | 62; 56; 63 |
| `slow-mixed`, played | 0; 0; **2** | **1,096; 1,067; 1,192** | 1,072; 822; **missed** | 14; 15; 15% | **120; 124; 122** |

`slow-mixed` misses its goal of 1,000 ms in the first attacked rounds, whose flooded steps take 300 to 400 ms each. [KL1](bugs/KL1-slow-steps.md) has its two late rounds.
Its spurs still carry the announcements and bulletins of the start, 15 to 45 kbit/s. By subtraction, votes and audits alone take about 70, against an aim of 64. Its fullest backups are 41 to 46% full.
Played without messages, the spurs of `mixed-links-small` carry 32 to 39 kbit/s.

| Other trials, played | Result |
| --- | --- |
| No rounds | The mean 256 kbit/s spur uses 0.58 GB a month on `mixed118`, and 0.78 on `mixed800`. **Behind a hub with four or more other links it is mostly over 1 GB**, and up to 1.7, for the roots of that hub's blocks |
| One of the busiest links of 30 hosts falls from 2 Mbit/s to a tenth, six times | No round of 1,440 and no message was missed. A far host named that link alone, after 3.5 to 7 s |
| The only thick way between two halves is cut in mid-round, on three seeds | A backup of 1.5 or 1 Mbit/s saved all rounds, and so did one of 330 kbit/s. At 270 two of 285 were late, and at 256 one run missed 43 of 72. `plan` had asked for 265, since it left out the backup's own delay. It now asks for 388 |

The simulator's schedules declare no lines. [A patch](patches/schedules-with-declared-lines.patch) draws some, most of them wrong.

**A split of 10 minutes,** with ten hosts and four authorities on 512 kbit/s, the least that `plan` accepts. In three plays every round that was due from 3 s after the healing was saved in time.
Two earlier runs of real hosts, on cores that plays had filled, did worse: the hosts left slots out for want of processor time, saved their first round after 10 to 12 s, and all of them within 36 s.
One later run, on 544 kbit/s and with those cores' other work at the lowest priority, saved its first round within 4 s, and all four of each period from 10 s on. It still left slots out until then. After 76 s `status` named 9 of the 10 honest hosts as suspects, which was [SU1](bugs/SU1-honest-relays-are-named-as-suspects.md).
