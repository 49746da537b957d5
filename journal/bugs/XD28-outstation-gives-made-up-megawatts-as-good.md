# XD28: the outstation gave made-up megawatts as good

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** End the quorum, and open a feeder.
- **How it showed.** Its MW stay good: first the old 2, and then the table's 6.
- **Cause.** A feeder's MW were set whatever the host knew.
- **Fix.** They are lost while the host is unsure, or the feeder is silent.
- **Tests.** `TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue`.
