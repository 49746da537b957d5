# SB5: a gateway that was down between two sags confirmed the second shed, and never sent it

State: fixed

Found by a model-run test of the gateway's fixes, on real hosts.

**How it showed.** A coil with no `confirm` still held the first shed, though the breaker had been closed on site. Version 3 did the same.

**Cause.** The proposer's word that the event had ended freed only pulses, closes and outputs that cannot be read.

**Fix.** It frees every output that is read back itself.

**Test.** `TestGatewayThatWasDownThroughTheCalmWritesACoilThatStillHoldsTheLastShed`.

**Cost.** None. If no proposer has seen the calm, the coil still confirms the order.
