# FR10: the review did not say that a manifest would stop an authority

State: fixed

**Found** by a model-run test of rounds, which replaced two of four hosts at once.

**Cause.** The review asked only whether the new electorate reaches a quorum. The old one must also certify its stop.

**Fix.** It names each authority whose old electorate keeps no quorum, once the hosts that the draft retires, strands or rebuilds are gone, unless the handover is forced. It cannot see which hosts are down.

**Test.** `TestTheRiskOfAChangeComesBeforeTheRest`.

**Cost.** None that is known.
