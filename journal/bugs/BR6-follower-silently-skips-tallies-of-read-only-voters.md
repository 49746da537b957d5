# BR6: a follower skips the tallies of voters without their stores

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** A follower that was over 2,048 slots behind resumed while all voters had read-only folders. Its host believed them that there was no history, and it missed six tallies with no error.
- **Cause, fix and cost.** Those of [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Tests.** `TestVotersWithNoStoresDenyNoHistory`.
