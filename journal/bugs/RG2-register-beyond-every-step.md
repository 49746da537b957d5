# RG2: a register that read 9999 swallowed a proposal's amount

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** In a test on a made-up clock, the order was logged as confirmed, with no command and no alarm.

**Cause.** Any higher reading counted as more than was asked for.

**Fix.** A reading beyond every step confirms nothing. It may still be another writer's larger amount, so the order waits and pages.

**Test.** `TestRegisterThatReadsBeyondEveryStepSwallowsNoProposal`.

**Cost.** A page where another writer has really set more than the top step.
