# KL9: floods in signed frames fill processors that used to carry them

State: partly fixed

Known issue (Voting): Routing around a relay that drops votes takes extra CPU. Without it, rounds are late, refused or missed. Size hosts with `qmesh plan`.

Found by the project's own test, in `.ci/check-long`.

**How it showed.** `overload-attack` has 118 hosts share four simulated cores, and four droppers force floods. With seed 4 one round was refused. The time is simulated, so the machine's load plays no part.

**Cause.** It is a cost of [XQ9's fix](XQ9-changed-votes-leave-no-proof.md), commit 56d8ad5d: each frame of votes is signed and checked. The cores are a third busy before the attack, and 92 to 100% during it. Rounds then miss, and a few hosts cut their share, [as they should](../sparing-cuts.md).

Each row is one played run of 16 s, with seed 4 and 48 rounds due. None missed an owed round.

| Build | Cores | Saved | Late | Refused | Median owed round, ms | Priced CPU of a host, cores |
| --- | --: | --: | --: | --: | --: | --: |
| 8e88a440 | 4 | 48 | 0 | 0 | 894 | 0.0165 |
| Without waybills, just before 56d8ad5d | 4 | 48 | 0 | 0 | 865 | 0.0170 |
| 56d8ad5d | 4 | 45 | 2 | 1 | 1,615 | 0.0274 |
| 8ad72db8 | 4 | 45 | 2 | 1 | 1,625 | 0.0274 |
| 8ad72db8 | 5 | 48 | 0 | 0 | 1,224 | |
| 8ad72db8 | 6 | 48 | 0 | 0 | 990 | |

Other seeds lose more on four cores. 8e88a440 saved all 48 with each of these. On five cores only seed 3 has a late round, and none is refused.

| Seed, at 8ad72db8 | Saved | Late | Failed | Refused | Owed and missed |
| --- | --: | --: | --: | --: | --: |
| 2 | 37 | 6 | 2 | 3 | 0 |
| 3 | 38 | 8 | 0 | 2 | 0 |
| 5 | 44 | 2 | 1 | 1 | 1 |

**Why it stays.** Without those signatures a relay can change votes and leave no proof. Cheaper floods were not tried, and real hosts were not measured.

**A second cause.** Floods went on while a tree was lossy and slow, and it was slow because of them. [Ending that](../peaks.md#floods-that-kept-themselves-going) saved 264 of 288 rounds over six seeds, where 234 had been.
The cores are still full in an attack's first two or three periods, and late replies on seeds 2, 3 and 7 still have 4 to 10 rounds refused.

**Tests.** `TestAttackThatFillsFourCoresCostsNoOwedRoundAndNoSlot` and `TestLateRepliesOnFourCoresCostNoOwedRoundAndNoSlot` were expected failures, and pass. The first has little to spare: one build in between had a round refused with seed 5.

`TestAttackCostsSlowHostsNoRoundThatTheySaveWithoutIt` has what is left as an expected failure. Thirty hosts that are 22 times slow save every round, and beside two droppers they miss 6 of 11 owed ones.
