# ZS7: a dead outstation held up its neighbour's trips

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a dead outstation held up its neighbour's trips.
- **Cause.** Each of its commands held the line for a timeout.
- **Fix.** Silent outstations get one request at a time, with a rest after it.
- **Cost.** Their own trips are tried less often.
- **Tests.** `TestTripsToADeadOutstationHoldUpItsNeighboursForOneTimeoutAtMost`. It fails without the fix.
