The timeouts and the flood were replaced by [two-ways.md](two-ways.md) and [junction-flood.md](junction-flood.md). The two modes, and replies that are authenticated before they count, stand.

# Two modes for replies

## The problem

The [ladder](reply-routes.md) and its [scouts](scouts.md) passed the scenarios that they were tuned on. Thirty relays that dropped half of
the votes cost it 17 winnable rounds, and two neighbours that sent junk in voters' names could stop every round, because replies were
counted before they were authenticated. Each rung was a guess for which an attacker could charge a timeout, and the budgets that kept the rungs from
feeding each other also gave up the promise of finding any honest path.

So there are now [a tree, one timeout, and a flood that may stay on](../docs/dev/replies.md). That works only if the flood is cheap, and most of this page is about what it really cost. [Held floods](held-floods.md) and [routes before floods](routes-before-floods.md) came later.

All full-size figures are single runs on 40 machines of 8 cores, 20 hosts each, with messages at full load. On them 6679ffd needs 0.10 core a host
for `tidewater`, where earlier machines needed 0.076, so they are about a third slower. Three sets of machines were used, and the rest of the product changed between runs.
The priced simulator was of little use here: one period of floods took it two minutes and 15 GB.

## Small replies that still convict

A flooded share was 200 bytes. The call now says how the expected statement begins, and only the rest travels: 59 bytes.

| For ballots | Why or why not |
| --- | --- |
| Each keeps its own signature | 125 bytes, in the step that has no slack |
| The flood's signature is the envelope, and the ballot names its call by number | A rogue opener could sign two calls with one number, and frame an honest voter |
| The same, with a short hash of the call | Every proof, the twin alarm and the early vote would need a second form |
| **A 16-byte leaf each, and one more signature a bundle** | 81 bytes. A statement can carry its batch, so no proof changed |

The shares of steps 2 and 3 have no signature at all, only a MAC or the flood's. That gives something up: a false share is no longer a proof. We thought of carrying
a signature and checking it only when the share fails, but a forger would send a bad signature too, so that would convict only the careless. The opener hunts for each such voter once a term.

## Bundles, not bytes

We had expected bytes to decide. It was the number of bundles: each costs every host a signature check, and a hub some work on each link. And slower rounds spread the
replies out, which made more bundles. `half-droppers`, cut to 16 s with the attack at 4 s, about 245 owed rounds:

| A voter's bundles | Commit | Missed | p50, p99 ms | Core a host under attack |
| --- | --- | --: | --: | --: |
| the ladder | 6679ffd | 50 | 1,003, 2,000 | 0.24 |
| 48 ms apart, burst of 8, then 100 ms (30 s, attack at 10 s, 435 owed) | 39364a0 | 81 | 458, 2,000 | 0.28 at worst |
| 80 ms, burst of 5, then 200 ms | dbc8a8b | 3 | 786, 2,000 | 0.25 |
| the same, with relays flushing every 8 ms instead of 3 | | 0 | 709, 1,801 | 0.23 |
| 144 ms, burst of 4, then 300 ms | | 2 | 673, 1,517 | 0.22 |
| 152 ms, no burst | b69e272 | 0 | 836, 1,634 | 0.24 |
| the same, flushing every 8 ms, and the first bundle after 76 ms instead of 38 | | 0 | 772, 1,343 | 0.23 |

The token bucket was our best alternative, and has the better median. It lost because it is empty late in the period, just when a close vote takes its last two steps, and
several of its misses were such votes. Commit b69e272 removed it. Relays now flush every 5 ms.

Checking floods by sample would save about a fifth of a host's time. We did not build it: an honest relay could then pass on a forgery, so forged floods would stop being provable, and a
forger could spend a victim's allowance.

## What else the runs showed

- **Closers starved.** Their polls were answered in 350 bytes or more, and each voter served different closers first, so none got a quorum. A voter with no lock now answers with a bare share, and all voters order the closers alike.
- **Cold openers.** When cut-off voters are missing from a tally, standbys take over. Each paid a 400 ms timeout, which cost close votes. A standby now begins in the last opener's mode, on the trails that it has overheard.
- **Closers kept the flood on.** Eight cut-off authorities fail each period, and closing them flooded as much as the rounds. Closers now try a tree built on overheard trails: from 0.21 to 0.18 core in `thirty-central`. Slots close later for it under half-droppers.
- **The tree moves between steps** in flood mode, not only between rounds. It costs one search of the graph, and is no guess, since the floods go on. In the first round of `thirty-central` the tree then served about 50 steps instead of 30, once replies from just before the attack had stopped vouching for relays. The median round fell from 1,269 to about 1,100 ms, and the p99 did not move.
- **Two ways to a second timeout.** A rescue by a late list, or by voters that flood their ballots anyway, did not start flood mode. Each cost a round of `half-droppers` at 7a8e184, and 5afd575 fixed both.
- **Lost outcomes.** A closer with a backlog ran through its allowance of floods, and an outcome that the relay refused was never sent. In the simulator, 100 overdue slots closed in 4 to 62 s over 16 seeds. With such outcomes sent again and 31 floods a second instead of 20, they took 2.3 to 3.9 s over 32.
- **Close votes** used to stop waiting for voters that had missed three rounds, which did nothing for the first three. The opener now times this round's ballots, less what each voter says that it took, and uses the median, which a third of liars cannot move far.

## Where it stands

| Scenario | Build | Owed and missed | p50, p99 ms | Core a host |
| --- | --- | --- | --: | --: |
| `thirty-central` | 6679ffd | 0 of 648 | 547, 1,007 | 0.151 |
| | 7a8e184 | 1 of 567* | 620, 1,237 | 0.175 |
| `half-droppers` | 5afd575 | 3 of 552, all* | 804, 1,498 | 0.195 |
| `slow-relays` | 7a8e184 | 0 of 624 | 724, 1,383 | 0.151 |
| `long-chains` | 5afd575 | 2 of 970, one* | 634, 1,456 | 0.252 |
| `fifty-colluders` | 0a7fa22 | 1 of 746 | 616, 1,474 | 0.223 |
| `stall-and-recover`, on 320 cores | 0a7fa22 | 0 of 788 | 352, 643 | 0.113 |
| `field-hardware`, 30 s | 4d1e849 | none before the attack, and all after | 1,117, missed | |
| `wide-growth` | 0a7fa22 | all | | 0.13, which was all there was |
| the same without messages, 30 s | 7a8e184 | none before the attack, and most after | 746, missed | 0.06, then 0.125 |

\* The acting host refused to open, because a standby had claimed the slot. No reply was involved.

Against the attack that it was tuned on, the ladder is still faster and cheaper. We kept the flood because it needs no luck against the others.
The goals of 900 ms and 0.12 core are missed. Flood mode adds about 0.12 core on these machines, a third of it signatures, and with 2.5 hosts to a core that slows every hop: a good tree over the
170 ms detour then takes 230 to 340 ms. Where a period of floods does not fit at all, as with 1,951 hosts on 320 cores, late rounds bring closers and the mesh does not recover while the attack lasts.

## The calm path

`tidewater` for 16 s, in turn on the same machines:

| | Saved: p50, p99 ms | Last agent told, p99 ms | Core a host |
| --- | --: | --: | --: |
| 6679ffd: records wait while timers ring late | 341, 478 | 877 | 0.102 |
| records wait at most 100 ms for the rounds that opened with them (5afd575) | 328, 526 | 645 | 0.096 |
| **at most 250 ms** | 322, 447 | 641 | 0.094 |

Checking records is 17% of a host's time, and it falls into the 150 ms in which the slowest rounds are still running on the same cores.

| Tried or weighed | Result |
| --- | --- |
| Calls only on the tree's links | 3% fewer bytes, and no change in CPU that we could measure. It made the outcome easy to lose, so that is flooded unless the tree has just reached everyone |
| No signatures on shares | `versus-cometbft` on 8 cores of a busy machine: p99 90 ms against 101, and 8% less CPU |
| Urgent flushes every 2.5 ms, with unaligned rounds | 4% less CPU, and 70 ms more at the median. Not kept |
| Sums on the way up | not built. Each relay would wait for its slowest child, which needs a timeout at every hop |
| Uncompressed shares | not built. The opener's work between a quorum and its next call is 5 to 13 ms of about 120 a step |
