# CS2: a step held up a standby's automatic trip

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** The first gateway was dead, and a dispatcher shed the same feeder during a sag. The standby tripped 10 s late, or never.
- **Cause.** Since AC15's fix it chose the step's task, and then refused to send it.
- **Fix.** A standby leaves steps out when it chooses.
- **Tests.** `TestStepHoldsUpNoAutomaticTripOfAStandby`.
