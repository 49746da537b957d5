# NG1: With a dead meter, the next sag's shed is never sent

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** No event ends without a reading, so the new order counted as a follow-up, and inherited the progress of the last. A gateway that was down or paused through the calm had the same fault.
- **Fix.** An output that no read can show inherits from an expired order only if this process has watched the condition ever since.
- **Test.** `TestGatewayThatCouldNotSeeTheCalmSendsTheNextEventsShed`.
- **Cost.** After 10 s without a reading, a long event's next proposal can send a trip pulse once more.
- **A frozen meter** hid the calm too. A proposer that has seen an event end now says so in its id: `TestFrozenMeterNeitherRepeatsAPulseInASagNorSwallowsTheNext`.
- **What has no fix.** A plain coil that loses its very first value within 2 s gives the same bytes as a pulse, which must not be repeated. It pages. Its expected failure became `TestLatchedCoilIsWrittenInEachEventAndWheneverItLosesItsValue`, `TestWhatGatewaysShedMayBeUndoneByHandOnceTheEventIsOver`.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A coil is declared as latched, so one that loses its value is shed again.
Tests: `TestLatchedCoilIsWrittenInEachEventAndWheneverItLosesItsValue`.
