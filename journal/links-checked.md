# Thin and lossy links, checked once more

A model that had written none of it tested [declared lines](declared-lines.md) and [messages on them](mail-thin-lines.md). The runs had three cores of a machine that other work kept full. Seeds are 68401 to 68403, in that order.

## Messages

Reading version 7's changes found one fault, [LM1](bugs/LM1-a-delayer-buys-a-dropper-time.md). No run lost, repeated, reordered or altered a message.

`TestRandomFaultsOnThinLossyLinesLoseAndRepeatNothing` draws links of 64 kbit/s to 10 Mbit/s, with up to 5% loss, and misdeclares half of them. It adds a dropper, restarts, and old, empty and full disks.
It passed 600 seeds before LM1's fix, and 400 after. Of three bugs planted by hand it caught a false receipt and a missing gap. It missed a host that neither waits for senders' word after a start nor recalls what was consumed.

The other rig is `grid30`, with links of 256 kbit/s to 10 Mbit/s and up to 3% loss, for 100 s. Bursts of messages fill the thin links, and the expiry is 30 s.
Two central relays drop, and one delays. There are 24 kills, with intact, empty, old and torn disks, beside resets, rain, a partition and a pause.

| About 16,000 messages a run | Delivered, % | Owed and missed |
| --- | --- | --- |
| Real hosts, with LM1's fix | 68; 77; 70 | 488; 252; 245 |
| Played without loss: version 6 | 68; 78; 71 | 649; 287; 329 |
| Version 7 before that fix | 69; 77; 74 | 420; 212; 208 |
| And with it | 71; 77; 71 | 525; 221; 289 |

Each sender was told. So [KL2](bugs/KL2-messages-refused-with-room.md) or [KL3](bugs/KL3-slow-past-droppers.md) shows here too. We did not trace which.

## The goals

These runs are from before LM1's fix, with 1% loss on links of 1 Mbit/s or less.

| Goal | How | Figures | Verdict |
| --- | --- | --- | --- |
| `mixed-links-small` keeps every promise | Real hosts, in time slowed 3 times | No round, vote or message missed | Holds |
| Its p99 is at most 800 ms | The same. Waits for a core were 4 to 5 times the work | **1,313**; 718; 622 | **Two of three** |
| | Played | 413; 408; 473 | Holds |
| `slow-mixed` keeps every promise | Played | 0; **2**; 0 owed rounds missed of about 480, one late and one inconclusive. No vote or message missed | **Two of three** |
| Its p99 is at most 1,000 ms, and 1,500 for close votes | Played | 1,124; 1,244; 1,008, and 1,544; 2,000; 1,481 | **Missed** |
| `slow-links` refuses nothing that had room | Played | None owed and missed | Holds |
| Nor does `radio-bursts` | Played | 5,555; 2,575; 942 refused or expired with room, of 380,000. No owed round missed | **Missed** |
| Votes, audits and routing take at most 64 kbit/s of the mean spur | `mixed-links-small`, played without messages | 32; 36; 33. Real hosts with messages: 60; 58; 61 | Holds |
| | `slow-mixed`, played | 93 without messages, on one seed. With them: 122; 125; 120 | **Missed** |
| A calm backup is under 15% full | `mixed-links-small`, real hosts | The fullest: 13; 11; 9% | Holds |
| | `slow-mixed`, played | The mean: 14.2; 14.7; 14.8%. The fullest: 42; 46; 46% | **Only the mean** |
| An idle spur uses at most 1 GB a month | `idle` on `mixed118`, played for 256 s | The mean: 0.60. The worst: 0.83; 0.84; 0.80 | Holds |
| | On `mixed800` | The mean: 0.78. The worst: 1.37; 1.37; 1.35 | **Only the mean** |
| Rounds resume within three periods of a split of 10 minutes | Played | All saved in time. 1; 2; 1 were inconclusive, in the first two periods | Holds |
| | Real hosts | See below | **Missed** |

## The split on real hosts

Ten hosts form a ring with one chord, on 528 kbit/s, since `plan` refuses 512. All vote in four authorities. Five are cut off for 600 s, and the run goes on for 90 s more.

| Run | Owed rounds missed, of about 194 | How |
| --- | --- | --- |
| Three meshes at once, on two cores | 36; 9; 13 | Most were left out for want of processor time, for up to 28 s. Waits for a core were ten times the work |
| One mesh on three cores, two seeds | **48; 32** | Rounds resumed at once. **28 to 30 s after the healing, all four authorities' became late** |

On the second seed a round then took 4.6 s, and they were in time again after about 20 s. On the first they took 1.1 to 2.8 s until the run ended. No tally was wrong or lost.

The same moment in both runs points to the hosts, and not to the machine. It looks like a burst that fills the links. We did not find its source, and no play shows it, so it has no test.
After a split of 190 s, one run missed none of 116 owed rounds. Nor did one of a later build, whose hosts ask their peers for fewer open rounds. So that change may or may not cure it.
Three more splits of 600 s, one on the earlier build, missed none of 430: see [LS1](bugs/LS1-rounds-are-late-half-a-minute-after-a-split.md).
