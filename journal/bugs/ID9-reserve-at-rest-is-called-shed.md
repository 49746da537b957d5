# ID9: a reserve at rest was called shed after a sag

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** `qmesh feeders` exited with 1 from then on.
- **Cause.** The desk took a restore's opening for a shed.
- **Fix.** Reports mark such an order. A breaker that another hand has opened is not called shed either.
- **Test.** `TestBreakerThatNoShedHasOpenedIsNotCalledShed`.
