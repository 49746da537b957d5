# Late openings are the first sign of overload

**Problem.** With [the budget](budget.md), `overload-sweep` on 4 cores still saved only 9.1, 10.3, 7.2 and 4.7 rounds a period of 22, 30, 44 and 88. About 17 fitted.

**How we knew.** `play` showed none of it, so we counted real hosts' debug logs by period: when rounds opened and ended, and each host's capacity and debt.

| What the logs showed | Rule | By itself, in the test's model where 16 fit |
| --- | --- | --- |
| Checking records is 29% of the work, and follows the rounds. Just over the capacity, it held up the next proposals by 0.2 s, then 0.4 and 1.2. Timed from their openings, those rounds looked quick | On full processors, a round whose authority usually opens at the slot's start is timed from there | 3 to 6 saved a period without it, and 14 with it |
| A review that came 60 ms late found no round younger than a deadline, and so halved the share | It counts from when it was due | 11.5, and over 12 |
| The first period has nothing left over, and passed for easy. Two periods then had to be lost, and the load was tried again | A load must be easy twice running | not timed |
| A lost period that had waited for the last one's work cut the share to 0.19, where 0.6 fitted | It leaves two thirds of what was saved before | 13.6, and 14.3 |
| From 17 quick rounds the share jumped to 23 | On busy processors it grows freely only until rounds take 55% of the deadline | see below |
| Up to 16 authorities that had lost one round went out of turn together | They wait until the others have had two turns, not 1.5 | at four times the load 13.9, and 14.4 |
| A debt of 88 slots did not move for 10 s, and was forgotten | A large debt gets up to twice as long | not timed |
| Most rounds that were locked at the deadline ended by themselves | They count as 0.75 rounds, and those in a closer's last steps as 1 | none |

**The lab was a cause too.** Just before each period it listed every host's threads, for `cost.queued_share`. That was half of its processor time, and its agents then waited for a core.
It now reads one host in 16. All columns below have that.

## On real hosts

Eight meshes side by side, on 4 cores each of a machine that lost about a fifth of its time to others. About 11 rounds fitted.

| Saved a period, of | 17 | 22 | 34 | 68 |
| --- | --- | --- | --- | --- |
| Before | 3.9, 5.7 | 2.5, 4.6, 4.2, 4.9 | 6.9, 6.1, 5.5, 7.9 | 6.3, 7.0 |
| An early form of these rules | 7.8, 9.3 | 6.3, 6.4, 8.4, 7.8 | 5.6, 5.3, 4.7, 7.9 | 6.2, 7.7 |
| less: the limit on growth | 8.5, 7.7 | 7.2, 5.7, 6.3, 8.9 | 5.2, 4.9, 6.7, 6.7 | 6.0, 5.9 |
| plus: [records are checked late](patches/deferred-records.patch). **Dropped again** | 6.6, 6.9 | 8.3, 7.7, 5.3, 8.5 | 4.7, 5.6, 4.8, 7.6 | 6.1, 6.9 |

So the rules gain near the capacity, and nothing at three times it or more. The limit on growth saves no more rounds. It stays because fewer were opened and lost: at 22 authorities, 2 to 12 owed rounds were missed, and 15 to 142 without it.

**Dropped.** Growing by the few rounds that ran beside closers. Each host saw two or three of them, and only its errors upward counted.

**Left.** Nothing is cut until most rounds miss, so a load a fifth over the capacity limps for about four periods. At four times the load, the first period takes four or five to close.
Played at half speed, that load then lost three more periods, in which 11 to 14 rounds took 1.2 s for their ballots and flooded. It saved 3.7 of about 12. We did not find what made those ballots slow.

## All scenarios, three times

32 idle cores, in turn with 54ddc33. Up to five meshes ran side by side, all on one real disk. The build also [gave back a claim for a decided question](peaks.md).

| | 54ddc33: rounds saved | First | Second | Third |
| --- | --- | --- | --- | --- |
| `overload-sweep`: saved a period, of 16, 20, 26, 40 and 80 | none, of 20 or 40 | 1.3, 2.2, 2.7, 2.5, 5.4 | 0.1, 0.3, 0, 0.1, 0.5 | 15.9, 12.5, 12.5, 11.9, 12.6 |
| `overload-stall`: owed rounds missed | 0, 0, 0 of 165 | 0 | 0 | 36 |
| `small-stall` | not ended in 80 s | 0 | 0 | 26 |
| `overload-attack` | 17, 16, 32 of 90 | 0 | 0 | 8 |
| `late-replies` | | 0 | 0 | 10 |
| `failing-authorities` | | 0 | 0 | 7 |
| `honest-accidents`, `silent-relays`, `slow-links`, `every-proof` | | 0 | 0 | 0 |

Where none was missed, every promise held. So did every goal, but that only 42% of `overload-attack`'s rounds are owed, though it saved all.

Each time, five meshes that ran together failed together, and no time was lost to other machines. We suspect their one disk, and did not measure it.
If so, busy hosts do take a slow disk for overload: at 16 authorities they refused two rounds in three.

So we ran the first six rows three times more with `--work /dev/shm`, on a later build without that patch. The five after the sweep then kept every promise each time, and both stalls were over in two periods.

| `overload-sweep` in memory: saved a period, of | 16 | 20 | 26 | 40 | 80 |
| --- | --: | --: | --: | --: | --: |
| First | 15.9 | 10.2 | 17.5 | 14.2 | 13.0 |
| Second | 16.0 | 20.0 | 17.0 | 17.1 | 15.5 |
| Third | 16.0 | 12.4 | 17.0 | 15.1 | 14.6 |

The aim was 12 a period, 85% of the best rate up to twice its load, and 70% at four times. Only the second met all of it. The weak place is a load that just fits, and we have not traced those runs.
Nearly every run over the capacity also missed owed rounds after its warm-up, from 4 to 65.

## Two rules for close votes

| Seen | Rule | Gain |
| --- | --- | --- |
| In `heal-just-before-a-slot` a round opened 444 ms after its proposal, since a standby was cut off. It still waited its whole time for absent ballots | That delay comes off the wait, if none of the agents' time goes with it | 2,088 ms from the proposal, and now 1,995 |
| In `long-chains` at full size, busy openers had a quorum after 420 to 620 ms, and listed the rest after 890 to 1,140 | Once only three more steps fit, a quarter of the usual silence is enough for a list | Simulated, an inconclusive tally gets its winner |

Played copies of `long-chains`, `slow-relays` and `silent-relays`, with every vote close and at most ten authorities, missed no owed round in eight runs even without the second rule. So only the full size shows it.

**A wrong guess.** A close vote under attack ends at about 1.9 s, and we blamed its wait for voters that got the motion by a list. Cutting that changed nothing.
It waits for votes that are cast at half time, as promised.

A test that plays the sweep on the simulator came too late for the release: [its patch](patches/played-sweep-test.patch).
