# NA10: any proposer can pass for an operator

State: open

- **Found by** a model-run test of the clients.
- **How it showed.** After an operator's shed, a gateway's agent proposed "restore" under the id `x`. Honest gateways voted for it at 50 Hz, and the breaker was closed.
- **Cause.** An operator's motion is one whose id does not begin with `auto/`, and the proposer chooses the id.
- **Failed attempt.** A gateway took a restore for an operator's only if its host has a proposer that does not vote, where the shed's host has one. That stopped the script, on real hosts. But the same command from the gateway's
  agent on the dispatcher's host still closed the breaker. And a second control centre whose agent also votes, which the manual allows, had its true restore held back. So it was not kept.
- **Why no gateway can mend it.** A manifest has proposers and no operators among its agents, and a motion names its host and not its agent. That control centre's restore and the false one have the same signed bytes, and version 3's manual says that the first must be obeyed.
- **What it takes.** A new role in the manifest, which each network must assign, and the agent's name in the signed motion. Even then a compromised host could name any of its own agents.
- **What limits it.** The restore needs the voters' readings to ask for it, and its lockout to be clear.
- **Test.** `any-proposer-passes-for-an-operator.py`, an expected failure.
