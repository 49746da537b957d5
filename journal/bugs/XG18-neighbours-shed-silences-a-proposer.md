# XG18: a neighbouring authority's shed silenced a proposer

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Its own authority had no order 50 s into the sag, and nothing paged.
- **Cause.** Every order that the gateway obeyed counted as meeting the need.
- **Fix.** Only those of the authority that it proposes to do.
- **Cost.** One more round in such a sag.
- **Tests.** `TestNeighboursShedKeepsNoProposerFromAskingItsOwnAuthority`. The case `neighbours-shed-silences-the-proposer` passes.
