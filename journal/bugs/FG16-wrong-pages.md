# FG16: a failed order did not page, and a good restore did

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** A refused confirm point gave `unconfirmed`, an MQTT command confirmed itself, and a trip coil was `mismatched` after a restore.
- **Cause.** A confirm point's exception was taken for a write-only output, the gateway read its own command, and a superseded output was still watched.
- **Fix.** The first is a failed read. A message that names an order is no reading. For the third see [FG2](FG2-old-close-on-another-coil.md).
- **Test.** `TestContactThatTheDeviceRefusesToReadPages`, `TestMQTTCommandArrivesWhateverItsIdAndDoesNotConfirmItself`, `TestCloseGivesWayToAShedOrALockoutThatComesWhileItIsRecorded`.
- **Cost.** None.
- **Tried and dropped.** MQTT's No Local: it hid the gateway's health points from itself, and not a standby's commands.
