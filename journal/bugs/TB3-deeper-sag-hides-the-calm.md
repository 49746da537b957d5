# TB3: a shed was confirmed and never sent if the second sag had two orders

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** The writer was down through the calm. The second sag ordered 30 and then 60. The coil for 30 still held the first shed, and got no command.

**Cause.** The fix of [SB5](SB5-next-sags-shed-is-confirmed-unsent.md) looked for the proposer's word of the calm only in the order that the output follows. Only the first order of a sag has it.

**Fix.** The word of any order up to that one counts.

**Test.** `TestGatewayThatWasDownThroughTheCalmWritesACoilThatStillHoldsTheLastShed`.

**Cost.** None.
