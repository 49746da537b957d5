# SD3: an operator's close of a tie breaker let gateways close a feeder that the operator had tripped

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** The feeder had a trip coil and a close coil with no `confirm` point. Version 3 does the same.

**Cause.** An order that only may close a shed ends its hold.

**Fix.** Where the file does not show which close is for the breaker, an operator's close frees only the commands that it has ordered. The shed stands against every other that may close it,
until an operator has ordered that one too, or a close whose read-back the shed shares.

**The same mistake elsewhere.** An operator's restore of a tie, by a row that the file links to no shed, let gateways restore the feeder after the next sag. The same rule covers it.

**Test.** `TestOperatorsRestoreOfATieEndsNoShedOfAFeeder`.
Three others went with the guessed links between coils. On four real hosts the feeder got a close before the fix, and none after it.

**Cost.** Nothing tells the tie's coil from the feeder's. So after an operator has tripped and closed the feeder, gateways' close of the tie is held back, and pages, until an operator has closed the tie once.
A `confirm` point that the feeder's two coils share avoids that.

**A first fix** covered only a feeder whose close also releases its trip coil.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A breaker's two commands are declared together, and each breaker has its own hold.
Tests: `TestOperatorsOrderForOneBreakerEndsNoHoldOfAnother`.
