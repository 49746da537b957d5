# FR2: after a pause of 3 s the mesh never recovered

State: partly fixed

Found by a model-run test of `scenarios/small-stall.toml` on 8 cores. It first shows at 59c7d5e.

**How it showed.** Of 160 rounds 43 to 53 were saved, and all with no pause. `qmesh-lab play` shows the same with `hosts.cpu_slowdown` at 14, and on 30 hosts at 20.

**Cause.** Two loops. The backlog after a stall makes replies late, late replies start floods, and floods make the next replies late. Any round in which floods had brought
one reply more than a tree that was only slow made the next begin with floods, and closers began with them too. And a failed round costs several times as much to close
as to save, so rounds that were opened beside the closing failed, and had to be closed in turn.

**Fix.**

- Floods are ordered in advance only if they have made a quorum that the tree did not. This also ends the standing floods of an opener that is cut off (KL6).
- An overloaded caller waits longer by its overload before a list. An overloaded closer tries routes first.
- A saturated host opens no round while two recent slots of the authority are overdue.

| 30 simulated hosts, 200 rounds: saved, and owed but missed | slowdown 20 | 22 | 24 | 28 | 32 |
| --- | --: | --: | --: | --: | --: |
| Before, with no pause | 200, 0 | 200, 0 | 187, 13 | | |
| Before | 121, 27 | | 66, 46 | 0, 82 | 0, 85 |
| The first two rules | 180, 0 | 155, 13 | 134, 21 | 84, 47 | 38, 81 |
| All three | 179, 0 | 174, 0 | 145, 23 | 112, 29 | 46, 67 |

**Not shown.** The real `small-stall` could be run only on a busy machine, where 8 cores were too few before the pause: f74d572 saved no round there, and 703455c 54%. Real runs of the attack scenarios were short of CPU too: `every-proof` missed no owed round, `slow-links` 10 of 90, and `silent-relays` opened none. So the case stays an expected failure until an idle machine has run it.

**Tests.** `TestMeshWithLittleTimeToSpareComesBackAfterAStall` (51% without the fix), those of `gather/overload_test.go`, and `TestSaturatedOpenerLetsOverdueSlotsCloseFirstButNotForEver`.
They succeed the tests of overloaded callers and closers that went at 59c7d5e (KT6). `TestNoTimeoutOrFloodDependsOnLoad` held the rule that caused the fault. It now allows the overload's delay, and the same floods.

**Cost.** An attack on the tree costs an overloaded opener up to 0.5 s more. A round after one that had no quorum pays one timeout again.

**Wrong guesses.** At first any step that met the deadline ended the floods. In 48 runs of `attacks-on-thin-links` 43 rounds then failed, and not 18. On a calm host only the ballots do so now, and 20 fail.
Longer waits alone saved 126 of 200. Resting at the first overdue slot recovered on slower hosts still, but cost two more slots where time was ample, since closers wait for the present slot's round.
