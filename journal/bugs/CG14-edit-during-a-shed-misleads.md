# CG14: an edit during a shed made the screens wrong

State: fixed

Found by a model-run test of a dispatcher's and a crew's work, on real hosts.

- **How it showed.** A true trip read "would be off" once its gateway only watched. A shed feeder whose row was deleted left the total, and 30 MW were off under a limit of 24.
- **Cause.** The view took the gateway's present mode, and the sums took only today's table.
- **Fix.** A feeder that is off keeps the mode of its trip. One that has left the table stays in the total, and counts against the limit while it reads open or its order stands.
- **Tests.** `TestTrueTripIsNotShownAsPretendedWhenItsGatewayJoinsThePilot`, `TestFeederThatLeavesTheTableStillCountsAsOffAndAgainstTheLimit`.
