# FG3: after a pause or a cut, an old close was sent although a newer open was saved

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** A paused gateway closed its breaker and opened it 5 ms later. With two authorities and a cut it stayed closed for 14 s.
- **Cause.** A backlog was acted on batch by batch, and the other authority was waited for only at the start.
- **Fix.** `Actuator.Current` reads the host's newest rounds, and has the voters asked about all later slots if the order is over a second old. The gateway calls it on every authority before each command, and again if a second passes before the first byte. Without an answer a shed goes after 0.4 s, and a close waits with `held_back`. The library hands such an order over as `Unsure`.
- **Test.** `TestAuthoritiesAreAskedAgainAfterAPauseJustBeforeTheFirstByte`, `TestNewerOrderStandsFromWhicheverAuthorityAndTheConflictIsReported`, `TestShedWaitsForNoDiskAndNoAuthority`, `TestNoOldOrderPassesForANewOne`.
- **Cost.** One local call for each command, and a survey of the voters for a late one. A late close waits while any of its authorities lacks a quorum, or a later slot stays overdue.
- **Tried and dropped.** Asking before every order: each actuator would survey the whole electorate for each round.
