# XE7: a stream on an archiver skips tallies

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** An archiver with no vote got a new disk. A stream there resumed before it had refilled, and got none of five pruned tallies, though the host then copied them.
- **Cause.** A stream reads the store only when it attaches, and then hears of results from the rounds. What a host keeps only as an archiver passes no round.
- **Fix.** `History.Copied` tells the feed of those. An archiver whose disk fails is not taken to be about to copy. The feed also looks at each stream every 10 s, since no result need follow the end of a refill.
- **Cost.** None was measured.
- **Tests.** `TestStreamOnAnArchiverGetsWhatThatRefills`.
