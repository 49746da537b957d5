# KT8: the manual contradicted itself in 15 places, and three changes had no review

State: partly fixed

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
| `failed` never changes, and `archived` is in the archive | a slot's rival may be saved, and a stranded slot is in none | The API's comments say so. No behaviour changed |
| All hosts may rotate at once | their ballots do not count meanwhile | Kept: [KH1](KH1-rotation-while-a-handover-waits.md) |
| A standby gets its turn, and a restart is always safe | not under overload, and it can leave a slot overdue | Not kept. The manual says so where it promises them |
| Builds mix | version 3 did not | The manual says that versions 1 to 4 refuse each other |
| A host halts for three reasons | there are more | All are listed |
| Messages are refused for lack of CPU, and a removed host carries nothing | only for a full path, and it is a last resort | The API's comments were out of date |
| Only three times are promised | many are | The sentence is gone |
| Ids are kept for 24 hours | 12 with a period of 1 s | Not kept: the bound is still 43,200 slots. The changelog was corrected |

**Not tried.** A review of the last changes that version 3 made to `history/copier.go`, `round/claims.go` and `round/waiting.go`.
