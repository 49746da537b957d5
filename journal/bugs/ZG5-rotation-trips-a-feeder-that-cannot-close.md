# ZG5: a rotation tripped a feeder whose gateway had long been unable to close

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A gateway's meter had been invalid for 30 s. A rotation opened its feeder though three sound ones were free. The rotation then stopped, and no restore could close that feeder.
- **Cause.** The fix of [WG1](WG1-rotation-relieves-a-feeder-that-cannot-close.md) gave its reasons only for an open breaker, so that a moment's doubt would shed no other.
- **Fix.** A closed breaker gets them too, once they have lasted 10 s. The desk already takes such a feeder last, and for no relief.
- **Test.** `TestClosedFeederIsCalledUnclosableOnceItsGatewaysFaultHasLasted`.
- **Cost.** Other feeders take that one's turns meanwhile. A fault that is younger than 10 s still spares no feeder.
