# FH16: a follower on a host that is no voter got nothing, and no error

State: fixed

Found by a model-run check of clients' records: 0 of 4 tallies in 100 s, on a host that read each as saved.

**Cause.** The feed read only its host's store.

**Fix.** `api/fetcher.go` reads the slots that a follower lacks through the mesh, as `ListSlots` does, and holds up to 512 outcomes of an authority in memory.
Keeping them on disk was rejected: such a host is shown no archive, so its disk would only grow. Refusing the follow would have broken every viewer that follows all authorities.

**Test.** `TestCursorGetsEachOutcomeOnceOnAHostThatIsNoVoter`.

**Cost.** While somebody follows there, the host asks the authority's voters once a second, and has one such read under way at a time, but for [those of running rounds](RA5-follower-on-a-joining-host.md). Overdue notices do not reach these followers.
