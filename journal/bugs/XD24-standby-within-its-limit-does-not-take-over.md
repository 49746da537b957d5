# XD24: a standby with longer turns did not take over

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The standby has the same limit and groups, and a longer shortest rotation. The leader dies.
- **How it showed.** After 85 s nobody leads. The standby shows "rotating", and exits 0.
- **Cause.** A host went on only with an order that it could have given, and no screen showed that nobody led.
- **Fix.** Any dispatcher goes on within its own rights, and the view says so. An order with no step for 45 s is called stalled, and pages.
- **Tests.** `TestOrderGoesOnWithinNarrowerRightsAndSaysSo` and `TestOrderThatNoHostCarriesOnIsCalledStalled`.
