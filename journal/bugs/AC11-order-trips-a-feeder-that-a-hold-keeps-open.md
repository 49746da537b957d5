# AC11: an order tripped a feeder that an operator's hold would keep open

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A shed by hand is undone from SCADA, so its hold stays. An order, and a restore.
- **How it showed.** The order takes it with no note, and cannot close it. That is named.
- **Cause.** The desk looked at lockouts, and not at holds.
- **Fix.** A report says when another shed would keep a breaker open. The desk passes over it, and the gateway bars the trip under a hold.
- **Tests.** `TestOrderPassesOverAFeederThatAnOperatorsShedWouldKeepOpen`. The case was not run again on real hosts.
