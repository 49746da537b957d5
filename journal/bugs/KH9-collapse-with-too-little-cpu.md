# KH9: with too little CPU the mesh collapses

State: partly fixed

Found by a model-run test of `scenarios/too-few-cores.toml`.

**Cause.** New rounds were opened beside the closers of the last, so all missed and had to be closed in turn. [FR2](FR2-no-recovery-after-a-stall.md) has the smaller loops.

**Fix.** [One budget](../budget.md) covers both. At twice its capacity `overload-sweep` saves about 10 rounds a period, where it saved none.

**Still open.** The first overloaded period is lost, and so are those in which it is closed. The budget has run only on a machine that other work shared, where a share that had fitted would often miss a moment later.

**Tests.** Those of package `budget`, `round/admission_test.go` and `TestMeshThatIsTooSlowForAllItsRoundsSavesSome`.

**Cost.** Proposals wait, or are refused, while the processors are full.
