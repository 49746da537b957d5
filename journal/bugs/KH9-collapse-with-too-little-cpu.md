# KH9: with too little CPU the mesh collapses

State: partly fixed

Found by a model-run test of `scenarios/too-few-cores.toml`.

**Cause.** New rounds were opened beside the closers of the last, so all missed and had to be closed in turn. [FR2](FR2-no-recovery-after-a-stall.md) has the smaller loops.

**Fix.** [One budget](../budget.md) covers both. At twice its capacity `overload-sweep` saves about 11 rounds a period, where it saved none.

**Still open.** The first overloaded period is lost, and so are those in which it is closed. The budget has run only on a machine that other work shared, where a share that had fitted would often miss a moment later.
`honest-accidents` on only 4 cores saved no round in the 16 s after its blackout, and a restarted host had no vote for 14 s. The slots that a host reloads from its disk are no part of its debt.

**Tests.** Those of package `budget`, `round/admission_test.go` and `TestMeshThatIsTooSlowForAllItsRoundsSavesSome`.

**Cost.** Proposals wait, or are refused, while the processors are full.
