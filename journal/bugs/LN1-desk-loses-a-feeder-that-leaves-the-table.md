# LN1: a desk lost count of a shed feeder that had left the table, or was rewired

State: fixed

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** Another was shed in its place, with a calm screen.
- **Cause.** A blank desk followed only feeders that it had seen open. A second renaming, a sparing, or a silence under a later order also ended the count.
- **Fix.** It follows each that a step has opened or kept, under any name that its contact has had. It takes a gateway's word that a trip had shown.
- **Test.** `TestBlankDeskCountsAShedFeederThatHasSinceLeftTheTable`, `TestBlankDeskCountsAFeederWhoseGatewayHadSeenItsTripShow`, `TestSparedFeederThatHasLeftTheTableIsNotMadeUpFor`, `TestFeederThatHasLeftTheTableCountsForAnOrderThatHasSeenItOpen`.
