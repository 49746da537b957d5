# IO6: a rotation opened one more feeder each turn, and closed none

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** Gateways that lacked a guard never sent a close. An order of 6 MW had 24 off after three turns.
- **Cause.** A released feeder did not count while its close might still leave, and it was released again and again.
- **Fix.** A close that is awaited counts against further relief. Gateways say why they could not close, and such a feeder is a last resort and never a relief. See [the rule](../off-until-seen-closed.md).
- **Test.** `TestRotationPilesUpNoFeedersWhoseClosesNeverLeave`, `TestFeederThatCouldNotComeBackIsALastResortAndNoRelief`.
- **Cost and notes.** A close that fails with no known cause still costs one relief.
