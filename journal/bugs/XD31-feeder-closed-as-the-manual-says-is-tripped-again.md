# XD31: a feeder that was closed as the manual says was tripped again

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A feeder is off for too long, with no other spare. Close it, as the manual says.
- **How it showed.** The order trips it again after half a shortest rotation, and `feeders` exits 0.
- **Cause.** After a rest it went back into the line.
- **Fix.** A feeder that a person has closed stays out of that order.
- **Tests.** `TestFeederThatAPersonHasClosedStaysClosedThoughNoOtherIsLeft`.
