# RG5: an agent that votes could not restore its own shed after a move to another host

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** In a test on a made-up clock, its restore was held back.

**Cause.** The same agent was known by its host as well as its name.

**Fix.** The name is enough, if the manifest has it on the host that opened the round.

**Test.** Its test went with closing by hand by other agents than operators. `TestOnlyAnOperatorClosesByHand` has the rule of today.

**Cost.** None.
