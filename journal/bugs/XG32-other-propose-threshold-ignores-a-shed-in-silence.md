# XG32: a gateway with another threshold ignored a shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** One file had another threshold in `propose`. It neither tripped nor paged for the fleet's order.
- **Cause.** A gateway dropped an order that it would not have proposed itself.
- **Fix.** It obeys a saved shed, whatever its own threshold.
- **Tests.** `TestShedIsObeyedThoughTheFilesOwnThresholdWouldNotProposeIt`. The case on real hosts passes.
