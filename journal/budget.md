# One budget for new rounds and overdue slots

**Problem.** A third over its capacity the mesh saved a tenth of its rounds, and at twice its capacity none. After a stall of 3 s at 80% load it had not recovered 22 s later.

**How we knew.** Profiles of `overload-sweep` at e5688a2 (118 hosts, 4 cores) gave closers 40 to 49% of the CPU, floods 8 to 11%, and new rounds 4 to 17%.
[The cuts](admission.md) came after three failed periods, and the rounds that were still opened ran beside the closers, failed, and joined the backlog.
A slot that was left out was not free either: standbys surveyed it, and claimed the next.

**Choice.** Package `vote/budget`. Each host estimates the share of the wanted rounds that it can carry, takes off what the overdue slots will cost, and opens by a ring that all hosts share.
[The manual](../spec/limits.md#short-of-processor-time) has the rules.

## Other rules, each by itself

Throwaway switches on e5688a2, on real hosts at 1.3 times the capacity of 14 rounds a period. One run each. With none, 0.1 to 2.9 were saved.

| Rule | Saved a period |
| --- | --: |
| An overloaded caller never floods, or only after 400 ms of silence | 0.5, 0.5 |
| A fifth of the authorities may begin closing in a period | 0.2 |
| Three voters tell a closer of a slot, and not all | 0.3 |
| A late round goes on in the opener's view | 0.0 |
| No claims; no surveys; no fetches; no searches | 0.1; 0.2; 0.0; 0.0 |
| Staggered openings that skip a queue | 0.7 |
| A common rank, and half the share at the first miss | 2.8 |
| A first form of the budget | 4.8 |

## The signal

Late timers (`Overload`) read 0.46 of their 0.5 on a calm mesh at 80% load, and rise with a slow disk. So the budget reads the idle time of the cores that the process may use, and the time that a quota holds it back.

**A wrong guess.** We took that to be enough, since it is on shared cores. With a processor for each host, as `play` and the field have, only five hubs of 30 were full, and the other hosts were 55 to 90% busy.
They went on opening: none of 240 rounds was saved, where e5688a2 saved 36. So a host also counts as full once it uses 1/1.8 of a core itself, and 80 were saved.
To take the hubs' word would let an intruder in one shrink everybody's budget.

## What each rule gains

`play`, 8 authorities on 30 hosts for 60 s. They save all 240 rounds up to a slowdown of about 28. Each figure is the mean of seeds 1 and 2, which differ by up to 30.

| Rounds saved in time, at a slowdown of | 33 | 40 | 48 | 56 |
| --- | --: | --: | --: | --: |
| e5688a2, seed 1 | | 36 | | |
| The budget, before its rule for starved authorities | 147 | 94 | 58 | 41 |
| less: standbys hold still | 143 | 84 | 48 | 25 |
| less: few notices | 139 | 94 | 55 | 35 |
| less: closers do not wait for new rounds | 157 | 87 | 66 | 37 |
| less: no fetch of a missed record. **Dropped** | 147 | 91 | 65 | 47 |
| plus: a list only after 400 ms of silence. **Not taken** | 148 | 90 | 70 | 35 |

Only holding still gains more than the seeds differ. Closers that do not wait are kept for stalls, where they would idle for 3 s. The survey rule has no figure, since `play` reads no slots.
Hosts that are given only what fits save 179 at 33 and 120 at 40, so there the budget finds about three quarters of the best.

## Real hosts

4 cores of a machine whose other 28 were full, with a load average of 80 to 250. The capacity moved between 8 and 25 rounds a period within one run, so only large differences count.

| Scenario, with the start's comparison of history running | e5688a2 | The budget | Its builds just before |
| --- | --- | --- | --- |
| `overload-sweep`, 14 authorities: saved a period | 1.5 | 11.5 | 11.2 |
| 18 | 0.1 to 2.9 | 12.9 | 9.4 |
| 28 | 0 | 10.9 | 10.3 |
| 36 | | 9.1 | |
| 56 | | | 7.9 |
| `overload-stall`: saved of 165 | 33 to 53 | 127, and all from the third period after it | 133; 128, with two refused and one late from the third |
| `overload-attack`: saved of 90 | 35, 79 | 87, with no owed round missed | 65, 66 |
| `late-replies`: refused, and owed but missed | | 0, 7 | 0, 4 |
| `failing-authorities`: the same | | | 0, 0 |

One run each. The 87 was on a nearly idle machine. Only the first of e5688a2's figures is from the same sitting. The aim of 12 a period at every load has not been shown.
A milder form, which waited for two misses and counted a locked slot as 0.75 rounds, saved 70 under attack and 11.2 at 36. That is within the noise, so it was not taken.

## On a quiet machine

`overload-sweep`, four loads side by side on 4 cores each, with disks in memory, three times in turn. At best 17 rounds fitted a period, and 13 fitted every period.

| Saved a period, of | 17 | 22 | 34 | 68 | Periods before the first, at 68 |
| --- | --- | --- | --- | --- | --- |
| The budget | 9.7, 9.3, 9.2 | 8.1, 11.3, 12.5 | 6.7, 9.9, 11.7 | 1.9, 6.9, 9.5 | 15, 8, 7 |
| With the four rules below | 8.8, 14.1, 10.3 | 7.7, 9.7, 7.1 | 8.2, 11.3, 11.4 | 6.3, 4.9, 5.0 | 6, 7, 6 |

| While slots are left out | Verdict |
| --- | --- |
| Closers' checks gather for 150 ms, and share a pairing | Kept, for the last column |
| A closer lists nobody for 4 s while the processors are full | Kept. 4 of its calls flooded in one backlog, and not 59 |
| Rounds that are slow but in time just after a debt cut nothing | Kept. Not timed by itself |
| [Records are checked at three quarters of the deadline](patches/deferred-records.patch) | **Dropped.** Rounds ended sooner, so the budget opened too many: 30 to 36 missed at 68, and 3 to 36 without |

The share swings: a quick period of 10 is followed by 18, of which half miss. [Growing by 8% after two good periods](patches/wary-growth.patch) gained nothing in the test's model with noise added, nor did other aims for the rounds' time (10.0 to 11.1 against 10.5).
It also let a rogue's made-up debt keep slots closed. Seven meshes on one real disk saved almost nothing with either build, so that comparison was void.

## Mistakes on the way

| What we did | What happened | Now |
| --- | --- | --- |
| Each opener went by its own share | Shares spread from 0.19 to 0.79, and the sum overshot | It goes halfway to the share that it sees opened |
| A closing counted as 1.5 rounds, and 0.4 with a lock | Rounds opened beside the last closers all missed. 11 closings took as long as 18 rounds | 2, and 1.5 |
| Nothing was cut while closers were at work | New misses kept the debt up for good | A quarter is cut if new rounds keep missing |
| The share grew by the rounds' time | Rounds that open one by one are quick until they collapse | Those go by idle time |
| Urgent proposals ignored the debt | With all of them urgent, nothing was ever saved again | A miss out of turn costs the precedence for a while |
| The review came just before the rounds' own deadline | Rounds that opened 60 ms late were judged after the next slot had begun | A proposal brings it forward |
| Any overdue round that a short host heard of was debt | A rogue that made some up kept every slot closed | One an authority, and only on full processors |
| A review could span a quarter of a deadline | A rogue timed its round to miss during the others' burst | Three quarters |
| A floor under each share, against starving | Hubs still starved their own authorities, and urgent rounds pushed the floor up | An authority that is left behind goes out of turn |

## Costs and limits

- The first overloaded period is lost, and closing it takes about 1.6 periods for each capacity's worth that was opened. At four times the load that is six periods with no new round.
- An attack or an accident that really fills the processors does cut the share. In `honest-accidents`, played at a slowdown of 8, 5 to 7 of 240 rounds were refused, some of them just after the partition.
- An intruder who keeps rounds late on hosts that are over half busy slows the share's growth to about 5% a period.
- Openers that are much faster than the relays see no overload.
- With many periods and sizes at once, the test's model saves about 70% of what fits, and with one period 85%.

## A failure in one round trip: modelled, and not taken

Most of the debt is rounds that had no tally. A quorum could sync and sign that it has endorsed nothing in the opener's view, and never will. That would replace three steps and three checks with one of each.

[The patch](patches/failure-in-one-trip.patch) adds this to `round.pml`, with the claim that no tally then ever gets a lock.

| Model | Result |
| --- | --- |
| One restart, on any older disk | Holds in all 5.1 million states |
| Two restarts | No breach in 49.7 million states, when the search ran out of its 9 GB |
| A restarted voter may sign it too | Breaks |
| The signer stays in the opener's view | Breaks |

So as far as the search went, no tally is lost to it. But it does not make the *record* unique, which the model cannot show, having only one failure. A failure names a motion and a term. A closer's quorum may hold just one honest signer of the short form,
and cannot tell that from a liar. It may then fail the slot under a rival motion, or cede it to the next term. Both records would be true, and differ.
A rival motion does no harm by itself, since no certificate covers a failure's motion. A ceded slot does, by our reading: the next term could save a tally in a slot that has failed.
History, archives, `verify` and the checkers all take two records of one slot for a broken promise. They would first have to treat all failures of a slot as one outcome, and the format would need a new kind of record.
