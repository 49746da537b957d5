# SD3: an operator's close of a tie breaker let gateways close a feeder that the operator had tripped

State: partly fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** The feeder had a trip coil and a close coil with no `confirm` point. Version 3 does the same.

**Cause.** An order that only may close a shed ends its hold.

**Fix.** Where the feeder's close also releases its trip coil, the hold ends only if the order leaves no other close coil out. That case had come with the fix of [SB1](SB1-second-row-frees-a-close.md).

**Test.** `TestOperatorsCloseOfATieEndsNoShedOfAFeederWhoseCloseReleasesItsTripCoil`.

**Cost.** None.

**What is left.** The plain case, for which no fix was tried. A `confirm` point that the two coils share avoids it. `TestOperatorsCloseOfATieEndsNoShedOfAFeeder` is expected to fail.
