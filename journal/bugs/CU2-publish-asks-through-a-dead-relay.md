# CU2: publish asks a host through a dead relay

State: fixed

Found by the simulator, in 11 of 1,212 rotations of a build that drew extra manifests. It has not been shown on real hosts.

- **Cause.** In the one that was traced, the question for proofs kept a path through a dead host, since the router was never told of the loss.
- **Fix.** The router is told after each second without an answer, and takes another path.
- **Cost.** A host that takes over a second to answer has its path changed.
- **Test.** `TestQuestionForProofsGoesRoundADeadRelay`.
