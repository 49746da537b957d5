# KT6: tests of overload were deleted, and two tests were changed to avoid a real sequence

State: partly fixed

Found by a model's reading of [changed-tests.md](../changed-tests.md) and [steady-tests.md](../steady-tests.md).

The tests of overloaded callers and closers have successors: see [FR2](FR2-no-recovery-after-a-stall.md). Those of pushing back on senders have none.
Nor have the two sequences: both ends dial and the only frame is lost, and a rotation comes before the first block.
