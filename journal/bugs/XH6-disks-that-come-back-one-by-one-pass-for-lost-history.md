# XH6: disks that come back one by one pass for lost history

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** After a blackout four of five voters started with read-only data volumes, which were made writable one by one. All five held all tallies, and refused ids with no date for 24 h, as "history is lost".
- **Cause.** A host with no store answered as one with a lost disk does. The sound voter had then heard everybody, stored that there was a loss, and passed that on to each that returned.
- **Fix and cost.** Those of [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Tests.** `TestStoresThatComeBackOneByOneAreNoLostHistory`.
