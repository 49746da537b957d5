# Runs on many machines

One machine cannot hold 800 slow hosts in real time, and slowed time does not show what waking and scheduling cost. Each question below was written down before its machines were borrowed.
All runs are `qmesh-lab run` on 40 virtual machines of 8 cores, unless they say otherwise. Machines differ, so compare only within one table.

## 1. Do dockets and packets ahead of their frame win back the missed rounds?

And: what does each gain by itself, which gaps are best for bundles and dockets, can `gather` forget attacks, and where does the time go then?

`field-hardware` for 20 s, with the attack from 4 s, seed 81001. The worst machine lost 61 to 76% of its time to others, and the median one about a quarter.

| Build | Owed rounds missed | Refused by the budget | Core a host, worst period |
| --- | --- | --: | --: |
| e7738002 | 59 of 281 | 20 | 0.175 |
| d3151040 | 185 of 268 | 212 | 0.153 |
| Packets ahead, alone | 187 of 275 | 209 | 0.151 |
| Dockets, alone | 185 of 279 | 213 | 0.150 |
| Both, with bundles 62 ms apart and dockets 80 | 187 of 271 | 177 | 0.147 |
| 31 and 40 ms | 206 of 278 | 237 | 0.162 |
| 125 and 80 ms | 184 of 263 | 216 | 0.152 |
| 62 and 80, with no memory of attacks | 195 of 279 | 198 | 0.151 |
| 62 and 80, traced | 208 of 275 | 227 | 0.156 |

**No: and these runs cannot tell the builds apart.** Calm rounds already took 1.3 s. The first two attacked periods failed, the budget then refused nine rounds in ten, and closers kept the floods going.
We had guessed that checks were the limit. They are 12% of a hub's time, and a flood costs nearly the same whatever it carries, since its frames and dockets go by the clock.

## 2. With no closers and no budget to hide it, what makes a flooded round slow?

And does the bounded share for closers end that collapse?

The same seed for 12 s, with the attack from 2 s, on other machines that lost as much. The build has scopes, the closers' share and the new rule for close votes.

| Build | Owed rounds missed | In the warm-up | Core a host, worst period |
| --- | --- | --: | --: |
| e7738002 | 58 of 169 | 0 | 0.174 |
| New | 129 of 167 | 17 | 0.156 |
| with no budget | 123 of 149 | 38 | 0.176 |
| and no closers | 118 of 157 | 24 | 0.159 |

So neither was the cause: the flooded rounds themselves are too slow. Two more runs were cut off by their timetable, and we gave the machines back.

## 3. On hosts that are three times slow and not five, where nothing collapses, what does each choice gain?


For 8 s, with the attack from 2 s and no budget. The second pair has hosts at a server's speed, and almost no messages.

| Build | Slow by | Owed rounds missed | p50 ms | Core a host |
| --- | --: | --- | --: | --: |
| e7738002 | 3 | 33 of 107 | 1,480 | 0.184 |
| New | 3 | 71 of 94 | missed | 0.183 |
| with bundles on a common beat of 160 ms | 3 | 83 of 93 | missed | 0.182 |
| e7738002 | 1 | 0 of 116 | 1,090 | 0.114 |
| New | 1 | 14 of 116 | 1,319 | 0.141 |
| traced | 1 | 43 of 114 | 1,703 | 0.144 |

**It still collapsed, since the machines were the limit, and not the emulated hosts.** At a server's speed a calm round took 1.2 s, and single hops stalled for 40 to 80 ms. We stopped that list after three runs.

## 4. In slow time, which hides those stalls, what does each choice gain?

The lab now takes `--dilate` on many machines. One machine needs 13 minutes for each row.

With `--dilate 3`, for 8 s. Slow time reads CPU about 1.4 times too high, so these hosts are in truth seven times slow.

| Build | Owed rounds missed | p50 ms | Core a host | Messages within their 2 s |
| --- | --- | --: | --: | --: |
| e7738002 | 8 of 127 | 1,340 | 0.201 | 54% |
| New, with a beat of 160 ms | 85 of 127 | missed | 0.191 | 81% |

So the new build has a fault of its own. Its trace showed calls held for 80 to 130 ms at hubs. A call made a hub read all the messages that had come before it, which e7738002 leaves for later.

## 5. Is that all, and what do messages and junctions' checks still cost?

The same for 6 s. The new build now reads calls and parcels before messages.

| Build | Messages | Owed rounds missed, of 98 | p50 ms | Core a host | Median host sends, MB/s |
| --- | --- | --: | --: | --: | --: |
| e7738002 | all | 4 | 1,202 | 0.200 | 2.3 |
| New | all | 57 | 1,638 | 0.192 | 1.8 |
| with junctions' checks faked | all | 54 | 1,917 | 0.197 | 2.1 |
| with 8 ms between a junction's batches | all | 56 | 1,716 | 0.188 | 1.8 |
| e7738002 | almost none | 10 | 1,232 | 0.147 | 1.4 |
| New | almost none | 41 | 1,612 | 0.144 | 1.1 |

**Neither messages nor checks explain it.** A traced run was cut off by its timetable.

## 6. Do the waits for bundles and dockets explain it?

Played with six authorities and idle hosts, a flooded round takes 915 ms, against 749 at e7738002. A common beat also makes all bundles meet at the hubs at once.

The same run as in 5, with hosts set to be 3.5 times slow. Slow time makes that about five. The new build now lets signed frames of votes overtake messages too.

| Build | Owed rounds missed, of 87 | p50 ms | p99 ms | Core a host |
| --- | --- | --: | --: | --: |
| e7738002 | 0 | 1,124 | 1,400 | 0.245 |
| **A common beat of 160 ms, and dockets that linger for 20** | 8 | 1,463 | missed | 0.240 |
| A beat for each junction, and 10 ms | 16 | 1,672 | missed | 0.249 |
| No beat, bundles 160 ms apart and dockets 40 | 23 | 1,744 | missed | 0.253 |
| the same, with no body left out of a parcel | 46 of 86 | 1,965 | missed | 0.250 |
| No beat, 160 and 10 ms | 67 of 85 | missed | missed | 0.247 |
| No beat, 50 and 60 ms | 50 of 86 | 1,977 | missed | 0.247 |

**No: we had it backwards.** The common beat is the best of these, and each shorter wait is worse. What a full hub pays for is the number of parcels and dockets.

## 7. Do still fewer parcels help, and where does the time go with the beat? Do regions, mixed links and a death at the peak hold at full size?

On the machines of 6, and with its scenario:

| Build | Owed rounds missed | p50 ms | Messages within their 2 s |
| --- | --- | --: | --: |
| e7738002, from 6 | 0 of 87 | 1,124 | 73% |
| d3151040 | 29 of 83 | 1,663 | 93% |
| New, from 6 | 8 of 87 | 1,463 | 64% |
| New, again | 23 of 85 | 1,660 | 55% |
| traced and profiled | 33 of 83 | 1,801 | 50% |
| with dockets that linger for 40 ms | 19 of 86 | 1,568 | 55% |

Two more runs were cut off by their timetable. **So the new build misses somewhat fewer rounds than version 6, by no more than two of its own runs differ, and messages pay for that.** Version 5's speed is not won back.

The traced round has 98 hops, and takes 2,003 ms:

| Wire | Queues before a loop, and its work | Held at junctions | Voters | Opener | Opening, and the first timeout | Not followed, or no quorum |
| --: | --: | --: | --: | --: | --: | --: |
| 197 | 392 | 292 | 234 | 213 | 251 | 424 |

At the four worst hubs that were profiled, a junction's sorting is 21% of the CPU, and its checks 10. Writing frames is 20, taking them 21, and the scheduler 9. The worst hub holds a reply for 22 ms, which is one batch.
No one part is large. Only fewer floods, or fewer hops, would halve this.

The other scenarios ran once each in real time. The worst machine lost 70 to 80% of its time to others, and rounds were missed before any attack or fault.

| Scenario | Build | Owed rounds missed | In the warm-up | p50 ms | Last voter learns, p99 s | Messages | Machines' use |
| --- | --- | --- | --: | --: | --: | --: | --: |
| `slow-regions` | d3151040 | 431 of 1,146 | 183 | 1,527 | 32 | 95% | 76% |
| | New | 400 of 1,144 | 143 | 1,339 | 16 | 83% | 73% |
| `slow-mixed`, with loss | New | 33 of 475 | 11 | 781 | 6.9 | 96% | 41% |
| `peak-failure` | New | 533 of 859 | 93 | missed | 6.4 | 87% | 50% |

None gave a wrong answer, lost a tally or quarantined an honest host. On quieter machines d3151040 had missed 41 of 1,167 in `slow-regions`, so these rows say more about the machines than about the builds. Run them with `--dilate`.

The build of 1 with no memory of attacks is kept as [a patch](patches/forget-attacks.patch), for the commit that it was tried on. No run has shown whether `gather` can do without that memory.

## 8. Do fewer junctions, fewer tries of the tree, or other beats shorten a flooded round?

Standbys make a third of the junctions, and so of the dockets. A tree that is tried beside floods loads the very hubs that the floods need. A play is far harsher on floods than real hosts, and cannot say.

From here on, two groups of 20 machines ran side by side. This is the scenario of 6, with `--dilate 5`. "Lost" is the share of its time that the median machine lost to others.

| Build | Group | Lost, % | Owed rounds missed | p50 ms |
| --- | --- | --: | --- | --: |
| e7738002 | b | 18 | 0 of 86 | 1,239 |
| traced | a | 24 | 12 of 83 | 1,253 |
| 6f4330eb | a; b | 16; 18 | 21 of 86; 23 of 84 | 1,572; 1,557 |
| No tree beside floods (P) | b | 32 | 30 of 84 | 1,544 |
| That, and standbys are no junctions (JP) | a; b | 21; 18 | 19 of 87; 18 of 84 | 1,507; 1,462 |
| JP, with a beat of 110 ms; of 80 | a; b | 17 | 31 of 87; 39 of 85 | 1,650; 1,816 |
| JP, with 20 ms between a junction's batches | a | 26 | 52 of 86 | 1,996 |
| JP, with four times the bytes and frames in a link's turn | a | 32 | 28 of 86 | 1,678 |
| P, with those turns, traced | b | 15 | 24 of 85 | 1,546 |

Three more runs, all with no standby as a junction, outlasted their timetable while slots were closed. One of e7738002 refused its flags. **J and P together gain 6%, and J seems to slow closers. We took neither.**

The two traces, in ms of the mean round:

| Build | Wire | Queues and work | Held at junctions | Voters | Opener |
| --- | --: | --: | --: | --: | --: |
| e7738002 | 201 | 269 | 145 | 279 | 162 |
| P | 201 | 337 | 233 | 308 | 320 |

Eight hubs used the same CPU in both, and had both cores full. The slowest rounds were those of openers that are hubs themselves: up to 680 ms passed between the deciding reply and the next call.

## 9. Does a beat for each junction's voters, with one docket each, keep the hubs from bursts?

And what have the [new tables for signatures](ed25519-library.md) and the [shorter hold of messages](mail-at-hubs.md) gained? We put the longer holds of 8 down to the common beat, which brings all bundles to a hub at once.

| Build | Group | Lost, % | Owed rounds missed | p50 ms |
| --- | --- | --: | --- | --: |
| **Those two changes, and the common beat** | a; b | 7; 17 | 4 of 87; 5 of 87 | 1,327; 1,397 |
| [A beat for each junction](patches/beat-for-each-junction.patch) | a; b | 10; 13 | 4 of 85; 24 of 86 | 1,475; 1,587 |
| that, of 120 ms | a | 11 | 4 of 87 | 1,356 |
| that, of 160 ms, with JP | b | 13 | 7 of 87 | 1,463 |

**No: we were wrong again.** The common beat is 150 to 190 ms quicker. Cheaper checks gained 160 to 240 ms, though they are only 8% of a hub's time; the hold of messages changed with them.
All nine misses of the first row were late by 2 to 170 ms, after the first attacked period. We took them for close votes that had waited too long, so those now leave flooded steps one more beat.

Four runs of the next build never began, since its file came too late. The machines stood idle for five minutes.

## 10. Which of the other attacks, weights and links still cost rounds?

None of them had run at full size since dockets. Each ran once for 12 to 18 s, on a fresh seed, with hosts set to 3.5 and `--dilate 4`, or 3 for the last. **The machines had become far noisier.**

| Scenario | Lost, % | Owed rounds missed | p50 ms | Messages that arrived | Proved |
| --- | --: | --- | --: | --: | --- |
| `field-hardware-uneven` | 31 | 27 of 185 | 1,299 | 99.1% | |
| `field-hardware`, with 20 forgers | 42 | 84 of 167 | 911 | 92.3% | all 20, within 1.5 s |
| `thirty-central` | 26 | 115 of 235 | 1,826 | 91.8% | all 30, within 1.6 s |
| `slow-relays` | 49 | 62 of 193 | 1,185 | 96.8% | |
| `fifty-colluders` | 36 | 42 of 280 | 959 | 85.7% | 25, within 0.9 s |
| `slow-mixed`, with loss | 51 | 0 of 360 | 350 | 100% | |

None gave a wrong answer, lost a tally or quarantined an honest host. Two slots of `thirty-central` had no outcome when it ended. In `slow-mixed` one voter on a hub was never told of one tally, which a play did not repeat.

## 11. Where does the time go when only long honest paths are left?

And: is it messages that starve the hubs' junctions, and does version 5 close those rounds? Thirty central relays dropped all replies, for 8 s.

Traced, 83 of 96 owed rounds were missed, and with almost no messages 94 of 101. But the median machine lost 42 and 55%, and the scenario of 9 then missed 43 of 87 too. **So these runs answer nothing, and 10 gives only upper bounds.**
Four more outlasted their timetable, e7738002's among them.

Two of those had counters in the junctions. A bundle waited 8 to 72 ms a second at worst for room on one trunk's link, and 0 to 13 with frames four times as large. So votes now get frames of 96 KiB on links that are declared fast. That has no figure of its own in rounds.

## 12. On one steady machine

32 cores with nothing else, `--dilate 10`, and the scenario of 6 on seeds 83001 to 83003. The two builds ran in turn, and filled 0.7 of the machine. A run takes four minutes.

| Build | Owed rounds missed | Clear votes: p50 ms | p99 | Close votes: slowest | Last voter learns, p99 s | Messages within their 2 s, % |
| --- | --- | --- | --- | --- | --- | --- |
| e7738002 | 0, 0, 0 of 87 | 1,152, 1,152, 1,110 | 1,409, 1,408, 1,451 | 1,783, 1,707, 1,718 | 5.3, 6.0, 8.4 | 63, 57, 61 |
| aa53773e | 1, 0, 0 of 87 | 1,421, 1,364, 1,365 | 1,760, 1,688, 1,646 | 2,060, 1,954, 1,963 | 9.6, 7.4, 12.9 | 78, 79, 77 |

**The misses are nearly gone, with every proof kept. But a round is still a fifth slower than version 5's, and has little to spare.** These runs agree within 4%, where the borrowed machines differ by 40%. Measure this way.

The median is no better than the first row of 9, on other machines. So [the flocks](dockets.md#the-two-waits), the larger frames and the other changes since have shown no gain in it. Their tests show only that each does what it is for.

The build of 1 with no memory of attacks has still not been tried in a run that could tell.

## 13. What does this release do at full size in true time, and does `large-utility` run at all?

No run since dockets has been in true time beside version 6, and 3,000 real hosts have never run. One machine holds 800 only when dilated, and cannot hold the memory of 3,000.
40 machines of 8 cores carry 800 and 1,951 hosts. `large-utility` gets 60.

All 40 machines stayed for the whole list, and 3,000 hosts fitted on them when dilated. **The median machine lost 23 to 43% of its time to others, and the worst 61 to 76%.** So their hosts were slower than the scenarios ask.
The build is this release before [LB1](bugs/LB1-late-ballots-make-no-proof.md) and before spread authorities [waited amid floods](peaks.md). The second `large-utility` has LB1's fix.

`field-hardware` ran for 20 s, with the attack from 4 s and an expiry of 10 s, on seeds 84101 to 84103. The builds took turns.

| Build | Winnable rounds missed | In the warm-up | Saved, of 400 | Clear votes, p50 ms | Last voter, p99 s | Messages that arrived, % |
| --- | --- | --- | --- | --- | --- | --- |
| d3151040 | 189 of 259, 176 of 250, 203 of 287 | 73, 31, 5 | 71, 78, 92 | missed | 20, 25, 25 | 97, 99, 97 |
| Version 7 | 162 of 279, 188 of 270, 179 of 267 | 0, 28, 10 | 119, 88, 89 | 1,906, missed, missed | 25, 25, 27 | 94, 91, 96 |
| Version 7, `--dilate 3`, the first seed | 120 of 277 | 0 | 183 | 1,686 | 23 | 90 |

Version 6's lab refused `--dilate` on several machines. **On these machines both builds miss about two thirds of the rounds, so the main job is not won back.** The budget refused 115 to 188 rounds of the new build's, and 187 to 274 of the old.
Dilated, a host used 0.175 core, where the attack has 0.2 to spend. [The steady machine](where-the-time-goes.md) is far faster for the same scenario. A mesh that is a little too slow does not miss a few rounds, but most.

The others ran as written, on fresh seeds, with 1% loss on links of up to 1 Mbit/s.

| Scenario | Dilated | Winnable rounds missed | p50 ms | p99 | Close votes, p99 | Last voter, p99 s | Messages that arrived, % |
| --- | --: | --- | --- | --- | --- | --- | --- |
| `slow-regions` | 2 | 0, 0 of 1,176; 13 of 1,169 | 303, 307, 326 | 680, 751, missed | 664, 547, 1,676 | 1.4, 1.4, 4.1 | over 99.99 twice, and 98.9 |
| `slow-mixed` | no | 1, 0, 1 of 480 | 428, 453, 378 | 1,306, 1,242, 1,377 | missed, 1,916, 1,520 | 3.1, 4.1, 3.4 | 100 |
| `peak-failure` | 2 | 49 of 875 | 1,090 | missed | missed | 3.7 | 97.2 |
| `large-utility` | 3 | 403 of 2,921; 294 of 2,894 | 615, 543 | missed | missed | 25, 23 | 92.5, 93.5 |

- **No run gave a wrong or lost tally, or quarantined an honest host.**
- `slow-regions` gave up a few messages that had room in each run. The third also missed 10 rounds in its warm-up, which we did not trace.
- One miss of `slow-mixed` was 225 ms late, and the other was inconclusive.
- In `peak-failure` a standby's first tally took up to 4.9 s, and a restarted voter counted within 2.8.
- `large-utility` held until [the exhausters and the second wave of proofs](regions-played-again.md). The first run proved 48 cheats and missed two, which found LB1. The second proved 49, and missed none.
  Proofs spread within 2.6 and 3.6 s, but for single hosts that still lacked some when the run ended. Some voters were never told of saved rounds. The largest host took 242 and 262 MiB.

## Version 8: the questions

One machine holds one dilated run of 800 hosts at a time, in 5 to 12 minutes. Groups of five machines of 8 cores, at `--dilate 10`, were borrowed to answer these side by side:

1. Does the mesh come back after an attack that it cannot carry, and what keeps it down?
2. Why are close votes late at the edge, and which messages are given up on an ordinary day?
3. How does the finished build compare with 90591010 on fresh seeds, in each scenario?

## Version 8

Each pair ran in turn on one seed, dilated ten times. "New" is b4032f17, but on the ordinary days it lacked the last mends of [the soundings](soundings.md). "Old" is 90591010. No run gave a wrong or lost tally, or quarantined an honest host.
The last column is the share of its time that the worst of five machines lost to others.

### After an attack that the hosts cannot carry

`collapse-and-return` ran for 34 s, and messages expired after 3 s. These are rounds saved in time, of 40 a period.

| Seed | Build | In the attack | After it | Lost time |
| --- | --- | --- | --- | --: |
| 501 | new | 0, 0, 0, 0, 0, 2, 0 | 10, and 40 seven times | 31% |
| | old | 0, 0, 0, 0, 0, 0, 1 | 9, 9, 14, 19, 23, 22, 24, 23 | 62% |
| 502 | new | 0, 1, 1, 1, 1, 6, 2 | 16, and 40 seven times | 18% |
| | old | 0, 0, 0, 0, 0, 0, 3 | 7, 20, 23, 31, 33, 32, 29, 31 | 38% |
| 503 | new | 0, 1, 1, 1, 1, 3, 4 | 12, and 40 seven times | 17% |
| | old | 5, 1, 2, 1, 4, 4, 5 | 16, 16, 23, 30, 35, 37, 39, 38 | 25% |

The old build had the worse machines each time, and on seed 501 it lost rounds even before the attack. Nothing is gained while the attack lasts.

### `field-hardware` at 3.5, on one steady machine

It ran for 10 s, with the attack from 2 s. A first run of the old build was thrown away, and had missed none of 69.

| Seed | Build | Winnable rounds missed | Clear: p50, p99 ms | Slowest close vote | Messages that arrived | Core-seconds that the machine waited |
| --- | --- | --- | --- | --- | --- | --: |
| 8201 | new | 0 of 155 | 941, 1,457 | 1,703 | 99.2% | 288 |
| | old | 80 of 155 | 1,698, missed | missed | 96.8% | 1,779: spoilt |
| 8202 | new | 0 of 148 | 910, 1,430 | 1,612 | 99.0% | 13 |
| | old | 0 of 154 | 1,064, 1,493 | 1,791 | 97.5% | 12 |
| 8203 | new | 0 of 154 | 1,067, 1,436 | 1,855 | 98.5% | 42 |
| | old | 0 of 155 | 1,063, 1,475 | 1,787 | 98.0% | 11 |

**The goals of 850 ms and 1.3 s are missed.** In the two sound pairs the median gained 14% and nothing, and the p99 3 to 4%.

### The other scenarios

| Scenario, seed | Build | Winnable rounds missed | Clear: p50, p99 ms | Slowest close vote | Messages given up with room | Lost time |
| --- | --- | --- | --- | --- | --- | --: |
| `field-hardware` at 5 for 12 s, 521 | new | 70 of 165 | 1,755, missed | missed | 13% | 15% |
| | old | 82 of 161 | 1,910, missed | missed | 19% | 32% |
| 523, side by side | new | 79 of 161 | 1,926, missed | missed | 17% | 22% |
| | old | 73 of 167 | 1,883, missed | missed | 16% | 38% |
| at 3.5, under a second manifest, 522 | new | 0 of 167 | 1,068, 1,492 | 1,863 | 2.2% | 13% |
| `slow-regions` at 3.5 for 16 s, 531; 15 machines, dilated 6 times | new | 0 of 784 | 213, 329 | 267 | none | 28% |
| | old | 0 of 784 | 208, 291 | 254 | none | 37% |
| `ordinary-day` at 3.5 for 20 s, 401 | new | 0 of 395 | 733, 1,066 | 1,685 | 0.09% | 18% |
| | old | 0 of 395 | 776, 1,104 | 1,880 | 3.1% | 29% |
| with agents a fifth slower, 402 | new | 0 of 383 | 817, 1,428 | 1,894 | 0.13% | 34% |
| | old | 1 of 384 | 853, 1,447 | missed | 1.7% | 27% |
| 403 | new | 1 of 398 | 738, 1,135 | missed | 0.03% | 10% |
| | old | 0 of 394 | 782, 1,238 | 1,693 | 2.1% | 21% |
| `thirty-central` for 22 s, 511 | new | 0 of 315 | 756, 1,592 | 1,735 | none | 29% |
| | old | 0 of 311 | 724, 1,549 | 1,841 | 0.01% | 8% |
| `fifty-colluders` for 22 s, 512 | new | 0 of 419 | 427, 704 | 1,194 | 0.01% | 32% |
| | old | 0 of 420 | 412, 668 | 1,145 | 0.35% | 15% |

- **These runs show no gain for close votes:** each build missed one on the ordinary days.
- **At a slowdown of 5, rounds do not come back while the attack lasts.** The new build saved 20, 19, 13, 8 and 12, and left one slot with no outcome when the run ended. The old saved 19, 14, 3, 9 and 11.
- Both builds proved all 30 cheats of `thirty-central`, and all 25 of `fifty-colluders`.
- Of 20,010 fresh schedules from seed 7700001, none convicted an honest host. Two broke the order of proposals, as they do in 8671e1ed: see [OP1](bugs/OP1-order-is-forgotten-beyond-its-copies.md).

## Did the fixes from 53d15773 to 4508bf0e slow the main job?

The two builds ran `field-hardware` in turn on the steady machine, with [the usual command](timing-the-fixes.md): 800 hosts, a slowdown of 3.5, `--dilate 10`. "Old" is 53d15773, and "new" is 4508bf0e.
"Waited" is the core-seconds that the machine lost to others. **All six counted runs are over 50, so none is to be trusted.** The first pair was the warm-up, and does not count.

| Seed | Build | Waited | Winnable rounds missed | Clear: p50, p99 ms | Slowest close vote | Messages that arrived | Given up, of 10 million; with room | Broken |
| --- | --- | --: | --- | --- | --- | --: | --- | --- |
| 99100, thrown away | old | 11 | 0 of 156 | 1,200, 1,733 | 1,921 | 98.6% | 180,747; 112,152 | M2 |
| | new | 22 | 0 of 151 | 926, 1,659 | 1,825 | 99.1% | 111,954; 74,503 | M2 |
| 99101 | old | **1,202** | 15 of 154 | 1,180, missed | missed | 98.1% | 236,902; 154,468 | M2, L1, T3 |
| | new | **187** | 0 of 152 | 949, 1,526 | 1,814 | 99.0% | 131,076; 82,798 | M2 |
| 99102 | old | **555** | 1 of 155 | 1,049, 1,707 | missed | 98.0% | 246,719; 146,845 | M2, L1 |
| | new | **321** | 0 of 154 | 1,079, 1,649 | 1,786 | 97.8% | 283,814; 168,118 | M2 |
| 99103 | old | **280** | 0 of 156 | 1,125, 1,618 | 1,891 | 96.8% | 381,848; 245,228 | M2, T3 |
| | new | **129** | 0 of 156 | 1,052, 1,514 | 1,823 | 97.4% | 324,271; 207,479 | M2 |

**No cost shows, but a small one could hide here.** The old build had the worse machine in each counted pair, so no gain shows either. There was no time to repeat them.
Even disturbed, the new build missed none of 462 rounds, and its medians lie within [version 8's earlier 910 to 1,067 ms](#version-8), or 1% over. Its p99 of 1,514 to 1,649 ms is above the 1,430 to 1,457 of those runs, and so is the old build's.

No run lost, altered, duplicated or reordered a message. M2 is for messages that had room and expired. Each T3 is one slot that had no outcome when the run ended, which we did not trace. Commits after 4508bf0e were not timed.
