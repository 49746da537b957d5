# FG17: a carriage return in an id kept its order from MQTT devices

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** The broker dropped the connection.
- **Cause.** The id went into a user property as it was.
- **Fix.** What is not printable is replaced there. A JSON payload has the exact id.
- **Test.** `TestMQTTCommandArrivesWhateverItsIdAndDoesNotConfirmItself`.
- **Cost.** Outside a JSON payload, a device sees such an id changed.
