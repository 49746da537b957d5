# BR7: a neighbour without its store revives a replaced credential

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** A host was recovered from a backup while its only neighbour had a read-only folder. It admitted a credential that had been replaced since.
- **Cause, fix and cost.** Those of [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Tests.** `TestNeighbourWithNoStoreDoesNotSayThatNothingWasReplaced`.
