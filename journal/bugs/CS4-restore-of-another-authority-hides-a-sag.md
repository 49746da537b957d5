# CS4: another authority's restore hid a returning sag

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** The control room restored through a second authority in a lull of 7 s. Nothing was shed or paged when the sag returned.
- **Cause.** As in [CG7](CG7-returning-sag-sheds-nothing.md), whose fix knew only closes by name.
- **Fix.** That rule takes every close that the gateway's own events lack.
- **Tests.** `TestSagThatReturnsAfterAnotherAuthoritysRestoreIsProposedAgain`.
