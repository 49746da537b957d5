# KH9: with too little CPU the mesh collapses

State: partly fixed

Known issue (Voting): With too little CPU and a slow disk, hardly any round is saved. Send fewer messages, or fit faster hosts.

Found by a model-run test of `scenarios/too-few-cores.toml`.

**Cause.** New rounds were opened beside the closers of the last, so all missed and had to be closed in turn. [FR2](FR2-no-recovery-after-a-stall.md) has the smaller loops.

**Fix.** [One budget](../budget.md) covers both. It [cuts sparingly](../sparing-cuts.md), and [goes by late openings too](../late-openings.md). The last of those has the figures.

**Still open.** The first overloaded period is lost, and so are those in which it is closed. Where other work shares the machine, a share that has fitted often misses a moment later. Five busy meshes on one disk twice saved almost nothing.
`honest-accidents` on only 4 cores saved no round in the 16 s after its blackout, and a restarted host had no vote for 14 s. The slots that a host reloads from its disk are no part of its debt.

**Tests.** Those of package `budget`, `round/admission_test.go` and `TestMeshThatIsTooSlowForAllItsRoundsSavesSome`.

**Cost.** Proposals wait, or are refused, while the processors are full.

**Played with syncs of 200 ms,** 30 hosts that are 3 times slow save all 8 rounds a period. At 40 times they miss 9 owed rounds, 8 of them in the warm-up, and save 1.9. So that disk alone is not taken for overload.
`TestSlowHostsSaveWhatFastOnesDo` has this as an expected failure, and its control. The collapse on a shared real disk has not been traced.
