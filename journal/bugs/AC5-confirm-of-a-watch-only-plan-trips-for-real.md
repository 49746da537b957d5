# AC5: confirming a drill's plan tripped a breaker

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The plan says that nothing will be switched. A gateway goes live. The digest is confirmed.
- **How it showed.** A breaker truly trips.
- **Cause.** The plan's digest left out whether all gateways only watch.
- **Fix.** It covers that.
- **Tests.** `TestPlanOfADrillCannotBeConfirmedOnceAGatewaySwitches`. The case was not run again on real hosts.
