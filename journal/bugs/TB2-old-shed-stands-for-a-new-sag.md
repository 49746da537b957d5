# TB2: a proposer that learned of an expired shed at its start proposed nothing in the next sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** It had no outputs, and started during the second sag, with a new state or after an absence. No load was shed, and nothing paged.

**Cause.** Its watch of an event was counted from when it learned of the order, however old that was.

**Fix.** For proposing, the watch is counted from the order's opening.

**Test.** `TestOrderFromLongBeforeTheStartStandsForNoSagThatGoesOnNow`.

**Cost.** A gateway that joins a long sag proposes once more, unless its own outputs show the order.

**Failed attempt.** To count from the opening for the outputs too. A coil that had just been read as shed was then written again, which `TestProposalLowersNoAmountThatALostOrOlderStateLacks` forbids.
