# CU2: publish asks a host through a dead relay

State: open

Known issue (Changing the network): While a relay is dead, `publish` may refuse a rotation with "no answer from" a host that runs. Try again.

Found by the simulator, in 11 of 1,212 rotations of a build that drew extra manifests. It has not been shown on real hosts.

- **Cause.** In the one that was traced, the question for proofs kept a path through a dead host, since the router was never told of the loss.
- **Tried.** [A patch](../patches/canvass-reports-a-lost-path.patch) mends that schedule. No test shows the fault yet, so it is not applied.
