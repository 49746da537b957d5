# CT3: an unconfirmed shed needed a propose table

State: fixed

Found by a model-run test of gateways during a handover, on real hosts.

- **How it showed.** While a handover waited, a gateway with a meter and no such table paged, and did not shed.
- **Cause.** It asked whether it would propose the shed.
- **Fix.** It asks whether it would vote for it.
- **Tests.** `TestUnconfirmedShedNeedsAMeterAndNoProposeTable`.
