# XD3: a short cut of the leader replaced sound feeders

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The same, with feeders to spare.
- **How it showed.** Four more trip, and 42 to 48 MW are off.
- **Cause.** As in XD2: the desk took its own deafness for the gateways' silence.
- **Fix.** A gateway counts as silent only once the host has had the voters' word for 10 s without a gap.
- **Cost.** After a cut, a dead gateway's feeders are replaced 10 s later.
- **Tests.** `TestLeaderThatIsCutOffBeforeTheReportsCallsNoTripFailed`.
