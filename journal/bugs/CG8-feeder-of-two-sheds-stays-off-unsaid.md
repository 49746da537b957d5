# CG8: a feeder that an order and a sag had shed stayed off, unsaid

State: fixed

Found by a model-run test of a dispatcher's and a crew's work, on real hosts.

- **How it showed.** The restore rightly left it to the automatic shed, but exited 0 with no attention.
- **Cause.** The desk looked for another shed only in the breaker's newest order, which was the step.
- **Fix.** It also goes by the report's `otherShed`.
- **Tests.** `TestFeederThatAnotherShedKeepsOpenAfterARestoreNeedsAttention`.
