# XE6: a stream never gets its backlog beside pollers

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** On a host outside the electorate three agents polled. A fourth opened a stream with a cursor that was five rounds old. It got 63 newer outcomes, none of the five, and no error.
- **Cause.** The next read went to the attached follower that had waited longest, and each poll was a new follower that seemed to have waited for ever.
- **Fix.** The slots stand in line, and not the followers (`wishes.go`). Reads from the archivers had the same fault, and use such a line too. See [the account of what a cursor is owed](../what-a-cursor-is-owed.md).
- **Cost.** Up to 128 sets of slots in memory for each authority that is followed.
- **Tests.** `TestStreamGetsItsBacklogBesidePollers`, `TestPollerGetsAPrunedRoundBesideAStreamThatWaitsForAnArchiver`.
