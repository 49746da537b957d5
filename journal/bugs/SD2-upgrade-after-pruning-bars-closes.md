# SD2: after the upgrade of a network that had pruned, gateways' closes were held back for good

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** They waited for slots since the old state's last order, which were pruned.

**Cause.** An attempt at [SB3](SB3-pruned-shed-is-closed.md) asked for all orders since an operator's last.

**Fix.** It is undone.

**Test.** `TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes`.

**Cost.** The breaker must still have been read back as closed since, or closed once by an operator.
