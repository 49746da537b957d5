# EO6: a host behind the accused cleared it

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A relay withheld its proof from the one host that hung on it. `incident` there found no proof, and exited with 0.
- **Cause.** [CO3's fix](CO3-cut-off-host-clears-a-relay.md) looked only for hosts that were reported as down or cut off.
- **Fix.** A host counts as heard only if it has answered a roll call, and working links lead to it past the accused and all culprits. A source that is catching up, or is in quarantine, vouches for nothing.
- **Failed attempt.** The status alone, with no roll call. For a second after the start-up grace no neighbour has reported its lost links, and a host that was cut off still cleared the relay.
- **Cost.** With no proof, a report on a host that has dependants exits with 1. `incident` and `archive` each make a roll call, which waits about 3 s for a silent host.
- **What stays.** A proof that is still on its way can be missed. [KN8](KN8-incident-clears-a-host-on-an-old-roll-call.md) ended the reuse of roll calls.
- **Tests.** `TestHostBehindTheAccusedDoesNotClearIt`, `TestHostThatStartsWhileCutOffClearsNobody`, `TestHostWhoseNeighbourHasJustComeBackClearsNobody`.
