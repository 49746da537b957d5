# XG6: a read-back from before a write let a proposal lower a level

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The read-back stopped at 0 just before 60 was written. A later sag's order wrote 30.
- **Cause.** The old reading was still within `max_age`, and replaced the note of what had been written.
- **Fix.** [The rule for readings](../closes.md#when-an-order-is-done): a reading says nothing of a command that it predates.
- **Cost.** Such a level takes no smaller proposal until it reports again.
- **Tests.** `TestReadBackFromBeforeAWriteLetsNoProposalLowerALevel`. The case `stale-read-back-lets-a-proposal-lower-a-level` passes.
