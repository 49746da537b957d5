# XD29: an order at its limit stuck on its largest feeder

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. The example's limit of 12.5 MW, feeders of 6.5 and 7.25, and 12 MW in rotation.
- **How it showed.** The 7.25 MW feeder is not relieved in five turns, though four wait.
- **Cause.** A feeder was relieved only by at least as much load, which the limit did not allow.
- **Fix.** An order that its limit keeps short rotates even to smaller feeders.
- **Cost.** Less may be off in such a turn, which the view says.
- **Tests.** `TestOrderThatItsLimitKeepsShortRelievesItsLargestFeeder`.
