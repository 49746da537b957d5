# GA18: after another authority's resume, sound feeders read `failed to open`

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** A gateway refuses the later trips of an order from before any resume, as it should. That order's host went on trying its feeders, and listed each as failed until it had worked or was acknowledged.
- **Cause.** Reports told of another authority's stand-down only while it stood.
- **Fix.** They give the date of the last resume. The host then takes other gateways' feeders, and says that the order must be given again. A trip that crosses the resume reads as failed, but only under that order.
- **Tests.** `TestAnotherAuthoritysResumeMakesNoSoundFeederReadAsFailed` and `TestGatewayReportsTheDateOfTheLastResume`.
