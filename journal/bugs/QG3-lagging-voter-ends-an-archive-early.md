# QG3: `archive` on a voter that had been down ended a retired authority early

State: fixed

Found by a model-run test of the fix of [QC9](QC9-archive-ends-a-retired-authority-early.md), on real hosts. It exited 0 with one of three rounds.

**Cause.** A voter named the last round from its own store.

**Fix.** Once a retired authority has lost its quorum, every host asks all who may hold the last round.

**Test.** `TestVoterThatMissedTheLastRoundOfARetiredAuthorityNamesNoOther`.

**Cost.** A read of such an authority's latest result fails on its voters too, while one of those hosts is down and not revoked.
