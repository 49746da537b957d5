# K1: a crew's opening just after a trip earns a permit

State: limit

Known issue (Switching): A restore closes a stuck breaker that a crew opened within `confirm_within` of its trip, unless the crew sets the lockout.

Found by a model's reading of the manual and the journal.

- **Cause.** A permit rests on the contact alone.
- **The two runs.** The breaker follows the trip after 1 s. Or it sticks, and a crew opens it after 1 s. Contact and counter read the same. The first must be restored, and the second not.
- **Tests.** `TestRestoreLeavesAStuckBreakerThatACrewOpenedJustAfterTheTrip` is expected to fail.
