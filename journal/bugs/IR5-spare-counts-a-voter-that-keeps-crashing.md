# IR5: the spare counted a voter that kept crashing

State: fixed

Found by a model-run check of the clients' record.

- **How it showed.** A voter crashed 1 s after each start. While no round was held, `status` named nothing and counted it, without end.
- **Cause.** No news was good news, and each start wiped what had been said of the host.
- **Fix.** [A host must settle](../settling-hosts.md) before its silence counts. One that has started three times in a row is named, and is left out of the spare where the others are a quorum.
- **Also.** `status --ready` passed on a recovered host that refused its agents. It now fails.
- **Cost.** After a voter's restart the spare is `?` for 12 s, unless it is in a tally. Three restarts by hand, each within a minute, need attention for a minute.
- **Tests.** `TestVoterThatKeepsStartingIsNamedAndIsNoSpare`, `TestRestartedVoterCountsOnceItHasSettled`, `TestNoSpareCountsADeadVoterUnderDrawnFaults`, `TestHostThatRefusesItsAgentsIsNotReady`.
