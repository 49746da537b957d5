# LN6: the screen kept three states that were false or had ended

State: fixed

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** A tie was called shed after a barred `close`. Another stayed "open again" for good. After all clocks went back, a closed feeder stayed off.
- **Cause.** Any barred close was taken for a restore's. Only a close ended the second. The third's gateway had dropped its step, so its reports passed for ones from before the trip.
- **Fix.** A directive is no restore, `qmesh acknowledge` ends "open again", and a closer's "closed" after its "open" is always believed.
- **Test.** `TestTieWhoseCloseByNameIsBarredIsNotCalledShed`, `TestFeederThatIsMeantToStayOpenAfterItsCloseCanBeAcknowledged`, `TestCloseIsSeenThoughItsGatewayHasDroppedTheStepOfTheTrip`.
