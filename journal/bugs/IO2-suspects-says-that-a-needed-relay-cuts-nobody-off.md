# IO2: `qmesh suspects` said that a needed relay would cut nobody off

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** The relay was confined, and two voters had no other link. The authority was also called down, while it saved rounds.
- **Cause.** Hosts that were cut off already were left out, also if the suspect itself was what cut them off.
- **Fix.** As for [IO1](IO1-revoking-a-confined-relay-stops-voting.md), and the suspect is no part of what cuts hosts off already. An authority that lives by a quarantined relay has no host to spare, and is not down.
- **Test.** `TestRelayThatTwoVotersDependOnIsNeededWhateverItsState`
