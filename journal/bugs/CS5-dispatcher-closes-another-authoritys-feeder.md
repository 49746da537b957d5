# CS5: a dispatcher closed another authority's feeder

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** A gateway obeyed north and south. North's dispatcher closed south's feeder by hand, under south's standing order.
- **Cause.** An agent with no rights in a feeder's table passed for the control room.
- **Fix.** One that is a dispatcher in the order's authority needs rights in the feeder's table.
- **Tests.** `TestDispatcherClosesNoFeederOfAnotherAuthority`.
