# CS8: a broker kept a shed, and dropped its restore

State: fixed

Found by a model-run test of gateways and dispatchers, on real hosts.

- **How it showed.** A level's device was away for 14 s, and then got only the older shed.
- **Cause.** Since CG12's fix a trip outlived the close that took it back.
- **Fix.** A trip that is repeated until it shows lives for 2 s too. One with no reading is kept, since it would otherwise be lost.
- **Tests.** `TestOnlyACloseTellsItsDeviceToTakeItSoonOrNever`.
