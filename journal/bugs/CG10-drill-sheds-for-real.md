# CG10: a drill shed load once a gateway left the pilot

State: fixed

Found by a model-run test of a dispatcher's and a crew's work, on real hosts.

- **How it showed.** An order whose plan said that nothing would be switched tripped 12 MW.
- **Cause.** Whether an order was a drill was worked out anew at each step.
- **Fix.** Its steps carry the note `drill`. The desk picks no real feeder for one, and a gateway that switches trips for none.
- **Cost.** A drill that version 5 began has no note.
- **Tests.** `TestDrillShedsNothingWhenAGatewayLeavesThePilot`, `TestGatewayThatSwitchesTripsForNoDrill`.
