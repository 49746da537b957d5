# XD19: feeder that no step will close is closed

State: open

Known issue (Dispatching): Feeder that no step will close is closed.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Delete a shed feeder's row, and publish. The manual advises against that during an order
- **How it shows.** "No step will close it". The next step closes it. The line stays, and the outage has no end
- **What is right.** The screen and the breaker agree
- **Cause, by reading.** desk/plan.go `step` drops it from `Keep`, and gateway/steps.go `release` closes it. `Reported` then ignores it
- **Tests.** None yet.
