# K11: field commands are not authenticated

State: limit

Known issue (Switching): No field protocol proves who sent a command, and the DNP3 driver has met no field device.

Found by a model-run review of version 5's manual, journal and tests.

- **Cause.** A device obeys whoever can reach it, and only the device could refuse. The gateway has no part in such a command.
- **Not tried.** DNP3's secure authentication, and a test against a field device. Both need equipment that the project lacks, so no test shows this.
