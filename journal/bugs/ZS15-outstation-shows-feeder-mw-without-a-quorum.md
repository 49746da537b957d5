# ZS15: the outstation showed feeders' megawatts with no quorum

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The dispatcher's host loses its quorum.
- **How it showed.** Each feeder's MW stays on line, while states and totals are lost.
- **Cause.** That of XD28.
- **Fix.** That of XD28.
- **Tests.** `TestPositionAndLoadAreLostUnlessTheyAreKnownAndTrue`.
