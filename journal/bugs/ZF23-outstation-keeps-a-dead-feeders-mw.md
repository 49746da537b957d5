# ZF23: the outstation kept a dead feeder's megawatts

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Two of five voters die.
- **How it showed.** A dead substation's feeder has its state lost, and its MW still on line.
- **Cause.** That of XD28.
- **Fix.** That of XD28.
- **Tests.** `TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue`.
