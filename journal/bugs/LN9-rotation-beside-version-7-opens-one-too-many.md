# LN9: beside a gateway of version 7, a rotation opens a feeder for one that cannot close

State: open

Known issue (wrong): Until a gateway of version 7 is upgraded, a rotation may open another feeder to relieve one of its own that lacks a guard or has a wrong clock, so more is off than is ordered. The screen says so.

Found by [the drawn nights](../switching-nights.md), in which two gateways' reports lacked this release's fields.

- **How it showed.** An order of 18 MW rotated. Two shed feeders had no count of operations. Two others were opened for them, neither closed, and 30 MW stayed off.
- **Cause.** Only this release's gateways report why a breaker could not close. For an older one the desk goes by the permit and the lockout, as it did in [IO6](IO6-rotation-piles-up-feeders.md).
- **Not tried.** To have such feeders passed over, or closed before their relief opens. Either would change every order during an upgrade, for files that already page `needs_settings`.
- **Test.** `TestRotationBesideGatewaysOfVersion7OpensNothingForAFeederThatCannotClose` is expected to fail. CI's nights leave out the kind `old-reports`.
