# XE3: a dead voter read well after its neighbour's restart

State: fixed

Found by a model-run test of the clients' record.

- **How it showed.** For 3 s the spare was one too high.
- **Cause.** A restart dropped that host's lost links.
- **Fix.** Those to hosts out of reach are kept until it can report again.
- **Cost.** None that is known.
- **Tests.** `TestDeadVoterStaysDownWhileItsNeighbourRestarts`. The case `dead-voter-reads-well-after-a-restart` passes.
