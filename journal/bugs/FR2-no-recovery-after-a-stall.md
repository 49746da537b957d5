# FR2: after a pause of 3 s the mesh never recovered

State: partly fixed

Known issue (Voting): Hosts that lack CPU miss the rounds of a few periods after a stall. Mark vital proposals `urgent`.

Found by a model-run test of `scenarios/small-stall.toml` on 8 cores. It first shows at 59c7d5e.

**How it showed.** Of 160 rounds 43 to 53 were saved, and all with no pause. `qmesh-lab play` shows the same with `hosts.cpu_slowdown` at 14, and on 30 hosts at 20.

**Cause.** Two loops. The backlog after a stall makes replies late, late replies start floods, and floods make the next replies late. Any round in which floods had brought
one reply more than a tree that was only slow made the next begin with floods, and closers began with them too. And a failed round costs several times as much to close
as to save, so rounds that were opened beside the closing failed, and had to be closed in turn.

**Fix.**

- Floods are ordered in advance only if they have made a quorum that the tree did not. This also ends the standing floods of an opener that is cut off (KL6).
- An overloaded caller waits longer by its overload before a list. An overloaded closer tries routes first.
- A saturated host opens no round while two recent slots of the authority are overdue. [The budget](../budget.md) has replaced this rule. With it `overload-stall` comes back within three or four periods. The figures below are of the time before.

| 30 simulated hosts, 200 rounds: saved, and owed but missed | slowdown 20 | 22 | 24 | 28 | 32 |
| --- | --: | --: | --: | --: | --: |
| Before, with no pause | 200, 0 | 200, 0 | 187, 13 | | |
| Before | 121, 27 | | 66, 46 | 0, 82 | 0, 85 |
| The first two rules | 180, 0 | 155, 13 | 134, 21 | 84, 47 | 38, 81 |
| All three | 179, 0 | 174, 0 | 145, 23 | 112, 29 | 46, 67 |

**Real hosts showed three more loops.** Their debug logs counted the calls in each period.

| Loop | Fix | Test |
| --- | --- | --- |
| A closer's step took 3 s, so each turn added a rival. Closers made 50 to 120 calls a period for 35 s | An overloaded host gives a closer longer, and leaves turns out. They make about 20 | `TestSlowClosersOfAnOverloadedMeshGetFewRivals` |
| Late messages started 200 to 350 flooded searches in the period after the stall | It waits up to 2 s before a search. Under 20 are left | `TestOverloadedHostSearchesOnlyForWhatStaysLost` |
| All voters fetched and closed each round that was a little late, which made the next late | One that has committed waits up to 1 s for the record. A tree that keeps up gets its extra time under overload too | `TestOverloadedVotersAwaitARecordThatIsALittleLate`, `TestTreeThatKeepsUpGetsItsExtraTimeFromAnOverloadedCallerToo` |

**Not shown.** On a busy machine `small-stall` has not kept every promise three times running. Its 8 cores were its own, but the machine's other 24 were full, and a calm round took from 0.6 to 1.9 s.
In the runs of this table the hosts had their disks in memory. A run with no pause, on the shared disk, saved 66 of 144.

| Build | Saved of 160, and owed but missed after the warm-up |
| --- | --- |
| 703455c | 130, 1; 138, 0 |
| The first fix of that table | 56, 55; 94, 19 |
| The first two | 144, 0; 60, 52; and 58 of 104, 17 |
| All three | 98, 18; 99, 20; 142, 0. Each also missed rounds in the warm-up, before any pause |

Three more runs, at 50856c55 with disks on the shared drive, saved 51, 77 and 87, and missed 52, 44 and 34. So 703455c may still have more to spare.

| Scenario, at 50856c55 on 12 cores | Result |
| --- | --- |
| `slow-links` | It kept every promise. An earlier build on 8 cores missed 5 of 90 owed rounds |
| `every-proof` | One run kept every promise. The other missed a round of the warm-up, and gave up 94 owed messages of one flow. An earlier build on 8 cores missed 60 of 91 owed rounds |
| `every-proof`, without the wait before a search | Neither of two runs gave up an owed message, and one missed 8 rounds of the warm-up. That is too few runs to blame the wait, or to clear it |
| `silent-relays` | Its 300 hosts filled the cores, and saved no round |

**On an idle machine,** held to 8 cores and in turn with f74d572, 2e5bea3 kept every promise of `small-stall` three times running, and saved 143, 143 and 144 of 160. f74d572 saved 50, 34 and 144. The failures above were on a machine that other work shared.

**Still open.** Neither `small-stall` nor `overload-stall` has passed [three times running](../late-openings.md#all-scenarios-three-times) on a disk that five meshes shared. With disks in memory both have.
In one other run a slot of the third period stayed empty. Two hosts had proposed one question, and the one that was refused claimed the next slot for a proposer that never came again.
Such a claim is [now given back](../peaks.md).

**After an attack** that slow hosts cannot carry, closers can still [keep a hub full](../peaks.md#not-mended-an-attack-that-the-hosts-cannot-carry) once it has ended.

**Tests.** `TestEveryRoundIsSavedFromTheThirdPeriodAfterAStall`, `TestMeshWithLittleTimeToSpareComesBackAfterAStall` (51% without the fix), those of `gather/overload_test.go`, and `TestSaturatedOpenerLetsOverdueSlotsCloseFirstButNotForEver`.
They succeed the tests of overloaded callers and closers that went at 59c7d5e (KT6). `TestOverloadPutsOffAFloodByNoMoreThanItself` replaces a test of the rule that caused the fault. It allows the overload's delay, and the same floods.

**Cost.** An attack on the tree costs an overloaded opener up to 0.5 s more. A round after one that had no quorum pays one timeout again.
On overloaded hosts a dead closer costs up to 3 s more, a dropped record 1 s, and a way round relays that drop messages 2 s.

**Wrong guesses.** At first any step that met the deadline ended the floods. In 48 runs of `attacks-on-thin-links` 43 rounds then failed, and not 18. On a calm host only the ballots do so now, and 20 fail.
Longer waits alone saved 126 of 200. Resting at the first overdue slot recovered on slower hosts still, but cost two more slots where time was ample, since closers wait for the present slot's round.
We also made overloaded hosts wait longer for history's answers, and took that back: nearly all that timed out were from hosts that were down.

**At full size,** `stall-and-recover` on 128 cores saved 37 of 1,000 rounds, and none with no stall. Machines were 80 to 88% busy, since the fullest held the rest back. So slowness started floods, and the budget hardly cut.
With [that mended](../budget.md), other machines saved 542, and 924 with no stall. Slots were still left out 18 periods after the stall.
Since [a stall cuts nothing](../sparing-cuts.md), one run on 128 cores saved 878, and all 40 in the second period after it. With no stall it saved 963.
That run missed 35 owed rounds in eight periods. In those that we read, trees had lost nothing but took 0.5 to 1 s a step, and up to 15 calls a period were flooded.

**Played on 30 hosts,** a stall of 3 s costs no owed round where they are 3 times slow. At 24 times it costs 12, and all are saved again after 6 periods. Since [later changes](../peaks.md) that case passes in some builds, so `TestSlowHostsSaveWhatFastOnesDo` has 30 times as an expected failure, and its control.
