# XH2: an archiver ends its refill on the word of one with no store

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** One of two archivers got a new disk while the other's was read-only for 10 s. The first said that it had refilled, with 0 of 150 pruned tallies. The operator then replaced the second disk, and all were gone.
- **Cause.** A host whose store cannot be opened runs on an empty stand-in, and answered from that. No core could tell it from a new disk that is full.
- **Fix.** `Env.NoStore`. Such a host counts as down: it answers no request about history, not even its own, posts no listing, and ends no refill. Silence needs no new rule in any asker, and gives a liar nothing new.
- **The same mistake elsewhere.** It counted towards "no archiver holds this slot", signed "no other proof" for a host with a new disk, and told a neighbour that no credential had been replaced. All three have ended.
  It still gives the last answer to a neighbour that has no store either, whose gateway must trip and which stores nothing of it.
- **A keeper that is itself copying** says so in each page, and is asked once more when all others have been heard. Waiting for it to finish was rejected: two new disks would wait for each other.
- **Cost.** One flag in a page. Whatever waits for a host that is down now waits for one with no store too.
- **Tests.** `TestArchiverWithNoStoreEndsNoRefillAndProvesNoLoss`, `TestRefillAsksAgainOfAKeeperThatWasCopying`, `TestHostsWithNoStoreDoNotSayThatThereIsNoProof`, `TestNeighbourWithNoStoreDoesNotSayThatNothingWasReplaced`.
