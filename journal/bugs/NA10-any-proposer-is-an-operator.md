# NA10: any proposer can pass for an operator

State: open

- **Found by** a model-run test of the clients.
- **How it showed.** After an operator's shed, a gateway's agent proposed "restore" under the id `x`. Honest gateways voted for it at 50 Hz, and the breaker was closed.
- **Cause.** An operator's motion is one whose id does not begin with `auto/`, and the proposer chooses the id.
- **Why the gateway cannot mend it.** A manifest has no operators among its agents, only proposers, and a motion names its host and not its agent. So a dispatcher's restore and a gateway agent's are the same bytes.
  Refusing restores from another host than the shed's would refuse a second control centre, and would not stop an agent on the same host.
- **What it takes.** A role in the manifest, and the agent's name in the signed motion. That is a new format, and was not tried. The restore still needs the voters' readings to ask for it, and its lockout to be clear.
