# BG6: a close of a closed breaker answered its next trip

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** An operator repeated a close by hand. Protection tripped before the contact's next report, and the gateway closed 80 ms later, with no page.
- **Cause.** The fix of GW8 let only a reading from after an order end it. The first such reading was the trip. Version 5 did not have this fault.
- **Fix.** That of [BG1](BG1-waiting-close-follows-a-trip.md). A level is barred once it has read as ordered, and then higher.
- **Tests.** `TestCloseOfABreakerThatIsClosedDoesNotAnswerItsNextTrip` and `TestAmountThatALevelHasAlreadyDoesNotUndoTheSitesNext`. The cases pass over MQTT and Modbus.
