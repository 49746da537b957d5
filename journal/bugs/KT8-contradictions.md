# KT8: the manual contradicted itself in 15 places, and three changes had no review

State: fixed

Found by a model that listed the manual's promises.

| The manual promised | and admitted | Now |
| --- | --- | --- |
| No honest host is quarantined | a wrong clock can shut one out | Kept: [KS1](KS1-thief-of-a-retired-key.md) |
| A quarantine outlasts rotations and lost disks | the two together end it | The tools refuse such a rotation. The rest cannot be kept: [KS2](KS2-rotated-cheat-votes.md) |
| A culprit is counted for 5 s at most | 10 s | Kept: [KS3](KS3-quarantined-host-counted.md) |
| No duplicates | a receiver with no cursor gets some | A hard limit. To its host, one that read a message and one that died first look alike |
| Expiry holds whatever the clocks say | not at a restart | Kept unless the machine reboots. The rest is a hard limit: [KW6](KW6-clocks-at-a-restart.md) |
| A cursor misses no round on any host | not on a host that is no voter | Kept, and [checked](KT5-excuses-of-the-outside-check.md) |
| No message is lost silently | a `queued` one is, with its disk | A hard limit: [KW8](KW8-queued-on-a-lost-disk.md) |
| `failed` never changes, and `archived` is in the archive | a slot's rival may be saved, and a stranded slot is in none | A round that `failed` is never saved, and the checks hold that. Its opener cannot speak for a rival: see below |
| All hosts may rotate at once | their ballots do not count meanwhile | Kept: [KH1](KH1-rotation-while-a-handover-waits.md) |
| A standby gets its turn, and a restart is always safe | not under overload, and it can leave a slot overdue | No restart gives a wrong answer. The rest cannot be kept: see below |
| Builds mix | version 3 did not | The manual says that versions 1 to 4 refuse each other |
| A host halts for three reasons | there are more | All are listed |
| Messages are refused for lack of CPU, and a removed host carries nothing | only for a full path, and it is a last resort | The API's comments were out of date |
| Only three times are promised | many are | The sentence is gone |
| Ids are kept for 24 hours | 12 with a period of 1 s | Kept, at any period. `TestSavedIDIsRefusedForADayHoweverShortThePeriod` |

**Cost.** With a period under 2 s a voter stores more ids, and a new disk copies more before it votes: twice as many at 1 s.

## Version 5 had 26 more

| The manual said | Now |
| --- | --- |
| A hung disk stops no relaying, a closing feeder counts as off, and a shed trips unless the breaker reads open | The product was mended: [RC9](RC9-rotation-on-a-hung-disk-stops-relaying.md), [XV5](XV5-closing-counts-as-on.md), [GW8](GW8-close-just-before-a-shed.md) |
| Two things of the time to keep, disk writes, a convicted host's vote, what an agent may read, the time to `down`, what to report, counters, the manifest for `verify`, and `refused` | The wrong or unclear one was corrected |
| Each outcome comes once, a proposal that is given up never opens, and a gap's sender is told | Kept. Each place now says what a program also meets, or must send |
| Version 5 ends wrong closes and ids that are saved twice, and those are rare | Those claims are gone |
| No result changes, no honest host is quarantined, old keys decide nothing, each cheat leaves a proof, a restart costs only a round, and a replaced credential stays so | The promises stand. Each exception is a hard limit beside them, or a known issue |

## What cannot be kept

| The stronger promise | Why not |
| --- | --- |
| Each `archived` slot has its outcome in an archive | A stranded slot has no outcome that any host can know: [the two histories](../what-rounds-cannot-have.md#not-to-be-had). Its result says `stranded` |
| A restart never leaves a slot overdue | The restarted voter may have forgotten a lock that only a dead one shares. Closing the slot failed a saved tally: [KW12](KW12-recovery-without-a-dead-voter.md) |
| A standby gets a slot within 2k on overloaded hosts | A host that needs more than a period of CPU for each round cannot finish one in every slot. The rounds that it opens anyway fail, and cost the others. Leaving more out raised those saved from 84 to 112 of 200: [FR2](FR2-no-recovery-after-a-stall.md) |

## The review

A model that wrote none of them read `history/copier.go`, `round/claims.go` and `round/waiting.go` as they now are, and found no fault. It ran nothing but the simulator.
The copier still ends a pass on few answers. That lifts only its own wait. After a start, a new disk or a new term, a host also waits for a [comparison](FH1-moved-authority-leaves-its-history.md).

## A cut-off opener called a saved slot failed

It knows that its round has failed, since it signed no tally. It sees the same whether or not a standby saves another round in that slot, and gave its round's state as the slot's.

- **Fix.** Every read and listing says `overdue` until the slot has a record, and marks the motion `given_up`. That holds for a sole opener too, since a manifest that it has missed may name another.
- **Kept.** Followers on that host still get the round as `FAILED`, now with that mark. The brief wants a round marked failed by its deadline.
- **Cost.** A program that polls the slot, and does not know the mark, learns of the failure only once a quorum has certified it.
- **Test.** `TestOpenerThatGaveItsRoundUpCallsTheSlotOverdueUntilItIsCertified`.
