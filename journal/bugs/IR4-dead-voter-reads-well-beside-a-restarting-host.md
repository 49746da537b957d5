# IR4: a dead voter read as well beside a host that kept restarting

State: fixed

Found by a model-run check of the clients' record.

- **How it showed.** A relay beside a dead voter restarted every 3 s. The voter was no longer listed as down, and counted in the spare.
- **Cause.** A restarted host kept only the lost links of its last report, and so short a life makes none.
- **Fix.** A start brings no other host back: a neighbour that somebody has lost stays lost to the restarted host, until that has had the time to say so, or the neighbour is heard. The same holds for a voter that dies after the restarts have begun. See [the rule for spares](../settling-hosts.md) too.
- **Wrong guess.** That renewing the kept links at each start is enough. They lapse while the relay stays down.
- **Cost.** A host whose only working link was to the restarted one reads as down until its next report.
- **Tests.** `TestDeadVoterStaysDownBesideAHostThatKeepsStarting`, `TestVoterThatDiesBesideAHostThatKeepsStartingShowsAsDown`.
