# ZN7: a screen had no concern for 20 s, though a shed feeder had lost its permit

State: fixed

Found by [the drawn nights](../switching-nights.md), in seeds 4400159, 4400387 and 4400689.

- **How it showed.** SCADA closed a feeder onto a fault within 3 s of its trip.
- **Cause.** The desk believed a missing permit only in a report that was sent 3 s after the trip, and the next came with the next step.
- **Fix.** The time since the report counts too. A permit that comes late brings a report of its own.
- **Test.** `TestScreenNamesAShedFeederThatIsClosedOntoAFaultJustAfterItsTrip` fails without it.
