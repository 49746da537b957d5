# TC4: `prune` after a forced handover called tallies archived that no archive had

State: fixed

Found by a model-run test of the operator's tools, on real hosts. The old voters lost power, and an override moved their authority. `archive` advised `--from`, and `prune` on the new voters took that archive.
When the old voters came back, their tallies read `archived`, nobody copied them, and `publish` let their last holders be retired. One of which they had only the lock on disk was destroyed at once.

**Cause.** `prune` shows that the archive holds all that this host does. The host then signed that all earlier slots were archived, although it had never seen some.

**Fix.** A host that is still copying other terms' rounds, or those of a lost disk, refuses to be shown more than the marks say. Other authorities are pruned all the same.
A host that leaves a branch keeps a forced term's mark only up to the override, and not at all if it had no part in the terms before.

Listing the unseen slots as a mark's exceptions would have let pruning go on. It was not built: exceptions are meant for a few open slots, and each reader of them would have had to change.

**Tests.** `TestForcedVotersPruneNothingUntilTheOldOnesAreBackOrRevoked`, `TestMarkOfALeftForcedTermHidesNoTallyOfTheKeptBranch`, `TestPruneWaitsForOverriddenVotersAndGoesOnWithOtherAuthorities`.

**Cost.** Without archivers, that authority is not pruned until its old voters are back or revoked. With archivers that was so already. A host whose disk is full before it has copied an earlier term needs room before it can prune that authority.
