# RB2: after an operator's 60, the gateways' 30 was set aside for good, and no longer proposed

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** The only row for 30 started a generator. It was not started in the next sag, and in the one after no substation shed.

**Cause.** Any amount counted as undoing the operator's, and an order whose rows all close was set aside. An option that had been set aside was never proposed again.

**Fix.** A proposal is set aside only if one of its rows may close what was shed by hand. It is proposed again in each event, since other gateways may shed on it.

**Test.** `TestFirstStageThatOnlyClosesCancelsNoTrip`, `TestOptionThatIsHeldBackHereIsProposedOnceInEachEvent`.

**Cost.** None.
