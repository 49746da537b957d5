# LP1: revoking a dead host made its agent's order be forgotten

State: fixed

Found by a model-run test of the fixes, on real hosts. One manifest moved the agent and revoked its dead host. The retry of a passed "restore" was then saved last, as in [IM10](IM10-moved-agents-passed-proposal-is-saved.md).

**Cause.** The next host ignored every copy that a revoked host had signed. But revoking is also how a dead host is removed.

**Fix.** It takes them, unless the arrival or the id's date is over a minute ahead. Honest keepers take none after the revocation.

**Cost.** A thief of that key can have unsaved ids refused that it has guessed, if they are undated or dated before the next host asks. The caller is told, and gives the order under a new id.

**Test.** `TestPassedProposalIsRefusedThoughItsDeadHostIsRevoked`.
