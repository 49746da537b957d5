# XD19: a feeder that "no step will close" was closed

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Delete a shed feeder's row, and publish. The manual advises against that during an order.
- **How it showed.** "No step will close it". The next step closes it. The line stays, and the outage has no end.
- **Cause.** Steps left out a feeder whose row was gone, which a gateway took for a release. The desk then ignored reports on it.
- **Fix.** Steps go on keeping it, and the desk follows it until it reads closed.
- **Tests.** `TestFeederThatHasLeftTheTableIsNotReleasedAndHoldsUpNoShedInASag`.
