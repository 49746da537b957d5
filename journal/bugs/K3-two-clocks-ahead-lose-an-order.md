# K3: two clocks that are ahead from the start lose an order

State: open

Known issue (Switching): If an actuator's clock and its host's are both ahead from the start, an order in force is reported as missed, and does not come when they are put right.

Found by a model's reading of the reference, which called it a limit.

- **Cause.** An order that both clocks call expired is over for good, so that setting them back revives nothing ([FG18](FG18-slow-clock-revives.md)).
- **Why the actuator cannot fix it.** Two clocks that are put right read the same as two true ones that are set back, and then the order must not come.
- **What could.** The voters' clocks differ in the two cases. The host would have to tell its agents when over a third of them agree with its clock, and to ask anew after a step. That was not tried.
- **Tests.** `TestOrderComesOnceBothClocksThatBeganAheadAreRight` is expected to fail. Its control is `TestOrderComesOnceOneClockThatBeganAheadIsRight`.
