# KH9: with too little CPU the mesh collapses

State: partly fixed

Found by a model-run test of `scenarios/too-few-cores.toml`.

The loops by which overload fed itself are those of [FR2](FR2-no-recovery-after-a-stall.md), which has the rules, the tests and the figures. Simulated hosts that are a fifth too slow now save 112 of 200 rounds, where they saved none.

On 8 real cores `too-few-cores` saved 74 of 300 rounds, in one run before the last of those rules. f74d572 had saved none.

**Still open.** Owed rounds are missed there, and slots stay open for over 5 s. Messages are still refused only when their credit runs out.
With far too little, as for the 300 hosts of `silent-relays` on 8 cores, no round was opened at all. Only more CPU cures that.

**Tests.** `TestMeshWithLittleTimeToSpareComesBackAfterAStall` and `TestSaturatedOpenerLetsOverdueSlotsCloseFirstButNotForEver` hold the rules. The expected failure is in the list of open bugs (since replaced by `ExpectFailure`).

**Cost.** That of FR2's rules. A saturated host also leaves slots unopened while two recent ones are overdue, so their proposals wait.
