# XD22: a pretended trip was shown as a true one

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** No fault. A pilot in which some gateways switch. A sag.
- **How it showed.** A watching gateway's closed breaker reads `out`, and SCADA gets "open, 0 MW" as good.
- **Cause.** Only the whole view could be marked as watching.
- **Fix.** Each feeder has that mark. The command and the console print it, and the outstation gives such points as lost.
- **Tests.** `TestPretendedTripIsMarkedAmongTrueOnes` and `TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue`.
