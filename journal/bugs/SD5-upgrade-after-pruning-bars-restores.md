# SD5: after the upgrade of a network that has pruned, gateways' restores are held back in some layouts

State: fixed

Found by a model-run test of the fix of [SB3](SB3-pruned-shed-is-closed.md), on real hosts. That fix caused it, and version 3 restores.

**How it shows.** The breaker's trip and close rows share neither a coil nor a `confirm` point. No operator has ordered, and no folder is lost. Each restore pages, until an operator has closed the breaker once.

**Cause.** The pruned slots since an old state's last order count as unread, so an operator's shed may be among them. `lookForClosed` passed over a row that has no read-back, or that nothing links to the shed.

**Fix.** A close row's own `confirm` point shows that its breaker is closed, whatever the trip row has.

**Test.** `TestRestoreLeavesABreakerThatWasOpenBeforeTheShed`, `TestNoCoilEarnsAPermit`.

**Cost.** None.

**What is left.** A close row that has no `confirm` point, and writes another coil than the trip row. It needs one close by an operator.
Its expected failure became `TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes`.

**Why that has no fix.** A gateway of version 3 notes no time while it idles in a term of version 2 or later. So one that ran until the upgrade leaves the same files as one that was down
while its standby carried an operator's shed out. The rounds are gone, and with no read-back the equipment says nothing. To restore in the first case is to close that breaker in the second, with no alarm.

**Rejected.** To go by a `confirm` point of the trip row alone. The file gives only its value for "open", and any other may mean "racked out" or "in between".

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A restore needs only the rounds since its own permit.
Tests: `TestGatewaysRestoreNeedsTheRoundsSinceItsShedAndNoOlderOnes`.
