# IM10: a passed proposal was saved at its agent's next host

State: fixed

Found by a model-run test of the clients. "restore" ran out of time in the queue, and "shed" was saved. A manifest moved the agent, and the retry was saved.

**Cause.** Only the old host had the places. A lost disk did the same.

**Fix.** A few of the authority's hosts keep signed copies, and the agent's host fetches them. [The order of proposals](../order-of-proposals.md) has the options and the cost. [OP1](OP1-order-is-forgotten-beyond-its-copies.md) is left.

**Tests.** `TestPassedProposalIsRefusedAtItsAgentsNextHost`, `TestPassedProposalIsRefusedOnANewOrOldDisk`, `TestKeeperCannotHaveAnIDRefused` and `TestDeadKeeperHoldsUpNoFreshIDAndAnotherOnlyBriefly`.
