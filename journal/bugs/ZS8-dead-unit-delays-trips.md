# ZS8: a dead Modbus unit held up its neighbour's trips

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a dead Modbus unit held up its neighbour's trips.
- **Cause.** Each of its commands held the line for a timeout.
- **Fix.** Dead units get one request at a time, with a rest after it.
- **Cost.** Their own trips are tried less often.
- **Tests.** `TestTripsToADeadUnitHoldUpItsNeighboursForOneTimeoutAtMost`. It fails without the fix.
