# SD1: no close that gateways proposed was sent until an operator had ordered on its question

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** It was held back in every event, with no fault.

**Cause.** An attempt at [SB3](SB3-pruned-shed-is-closed.md) asked for all orders since 1970. The actuator took slot 0, which stands for none, for an unknown slot.

**Fix.** That attempt is undone, and the actuator's comparison is mended.

**Test.** `TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes`, and "all orders can be known…" in `TestNoOldOrderPassesForANewOne`.

**Cost.** None.
