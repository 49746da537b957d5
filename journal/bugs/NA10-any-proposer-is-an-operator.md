# NA10: any proposer could pass for an operator

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** After an operator's shed, a gateway's agent proposed "restore" under the id `x`. Honest gateways voted for it at 50 Hz, and the breaker was closed.
- **Cause.** An operator's motion was one whose id does not begin with `auto/`, and the proposer chooses the id.
- **Fix.** A shed by hand is undone only by the agent that gave it, or by an operator: a proposer that does not vote, or else one that `mesh.operators` names. That covers a restore, a close and a smaller amount, under any id.
  The opener signs the agent into the motion. A name counts only if it is a proposer on that host.
- **Test.** `TestOnlyAnOperatorClosesByHand`, `TestNoOtherAgentLowersALevelThatAnOperatorHasShed`, `TestMotionNamesItsAgentInEveryFormat`.
- **Cost.** A motion is longer by the agent's name. A second control centre whose agent also votes must be named in `mesh.operators`, or its restore of the first one's shed is held back.
- **Failed attempt.** To go by the host alone, with no setting. The gateway's agent on the dispatcher's host still passed, and that second centre had no remedy.
- **Second fix.** Motions named no agent under a manifest of format 1, which a network's first was, since verifiers of version 3 could not judge them. Every proposer on an operator's host then passed for it.
  Hosts now name the agent under any manifest, and `draft` writes only the newest format. A compromised host can always name any of its own agents.
