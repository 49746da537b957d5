# KN6: a crew's opening counted as shed after a gateway's crash

State: fixed

Found by a model-run reading of the code, and then shown on real hosts.

- **How it showed.** The gateway crashed with a trip due, and a crew opened the feeder meanwhile. `shed` said that 6 MW were off and exited with 0, though the mesh had tripped nothing.
- **Cause.** The desk believed any opening, unless it was told that no trip had left.
- **Fix.** [Rule 1](../five-rules.md#1-the-mesh-undoes-only-its-own-move). The gateway reports that it does not know who moved the breaker. Such a feeder counts against the limit and not towards the amount, and is named.
- **Test.** `TestOpeningThatNoGatewayCanAscribeIsMadeUpForAndNamed`
- **Cost.** If the trip had left just before the crash, one feeder too many is off, and the screen says which.
