# BR2: voters without their stores deny their history

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** All four voters started with read-only folders. `decisions` listed 0 of 6 tallies and exited with 0, and a saved slot read `unused`.
- **Cause, fix and cost.** Those of [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Tests.** `TestVotersWithNoStoresDenyNoHistory`.
