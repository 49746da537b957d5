# SD5: after the upgrade of a network that has pruned, gateways' restores are held back in some layouts

State: open

Found by a model-run test of the fix of [SB3](SB3-pruned-shed-is-closed.md), on real hosts. That fix caused it, and version 3 restores.

**How it shows.** The breaker's trip and close rows share neither a coil nor a `confirm` point. No operator has ordered, and no folder is lost. Each restore pages, until an operator has closed the breaker once.

**Cause.** The pruned slots since an old state's last order count as unread, so an operator's shed may be among them. `lookForClosed` passes over a row that has no read-back, or that nothing links to the shed.

**Not tried.** A close row's own `confirm` point could show that its breaker is closed. And a gateway of version 3 that ran until the upgrade has read those slots, though its state does not say so.

**Why that fix stays.** Without it gateways close a breaker that an operator has shed, with no alarm.

**Test.** `TestBreakerThatHasReadAsClosedSinceThePrunedRoundsIsRestoredByItsCloseCoil`, which is expected to fail.
