# K17: a host that is resumed from a snapshot is quarantined

State: limit

Known issue (Dealing with an intruder): A host that is resumed from a snapshot of its memory can be quarantined by a faulty host, or if no clock and no neighbour shows it that. Put back disks only.

Known as a limit, until a model-run review of version 5 showed that most of it could be fixed.

- **How it shows.** The resumed process signs other blocks at heights that it has used, and its neighbours prove a forked log.
- **First fix.** A hello carries the last header that its sender has had from the peer. A host that is shown a genuine one of its own incarnation, which it did not make, takes no link and starts again. It keeps 32 bits of its last 16,384 heads, since it may have passed that height on its dead links.
- **Second fix.** A neighbour that has restarted or was away shows nothing. But the host has missed time: its own clock jumps by over 5 s, or the one in a neighbour's hello has gained over 4 s on it. It then refuses new links until an old one is still heard three heartbeats on, or every neighbour has shown a block that it knows. Failing both, it starts again (`link/lapse.go`). A neighbour's clock holds back only that neighbour, so a liar can restart no host that has another link. [JF3](JF3-clock-step-passes-for-a-snapshot.md) says how that is told from a clock that was set, and what that costs.
- **Rejected.** A new incarnation whenever the last link drops. Each flap would end the sessions of a leaf's agents, and it would not stop the neighbour of the next point.
- **The limit.** In one run a link drops and comes back. In the other the host is resumed with the snapshot's clock, and its neighbour gives the hello of the first run, or even keeps the old connection. The host sees the same bytes at the same times, and in the first it must go on. An honest neighbour does that too if it holds no later block, and the snapshot is under 5 s old, or is from the host's first 10 s and before the two met. The log also keeps the few blocks that were signed on the dead links, which a faulty auditor can fetch: until a link times out, it looks like a live one.
- **Cost.** About 160 bytes in each hello, and 64 KiB of memory. A host that was paused until its links dropped must hear from all neighbours before it links again. If one is down, it waits 3 s and begins a new incarnation, so its agents connect again. It also needs its referees, since a snapshot brings back the disk and its voucher together.
- **Tests.** Those of `host/snapshot_test.go`, and `TestOnlyAHostThatWasResumedFromASnapshotHasForgottenItsBlocks`. They put back only the state of the log. No real machine was resumed. `TestAResumedHostIsNotQuarantinedByANeighbourThatShowsItNothing` is the limit, and is expected to fail.
