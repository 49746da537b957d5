# PK4: an acting host that has just returned opens a slot without asking

State: open

Known issue (Voting): An acting host that has just restarted can spoil its standby's slot, and the next.

Found by playing `peak-failure-small` with `--messages` and seed 9103, which missed 2 of 211 owed rounds. The acting host had been dead for 20 s, and its standbys had saved rounds since.
It opened a slot 0.5 s after its start, just as the standby did. The voters split 28 to 17, and the slot failed openly. The standby had then lost to a rival, and left the next slot unopened.

**Cause.** The host that opened the newest round asks nobody, and this one still took its own for the newest. It had stopped waiting for recent outcomes before it had any of them.
With over 24 peers, a host with an intact disk stops at the first page from any one (`history/comparison.go`), which may have been cut off by the same deaths. It also stops after 1.5 s. Version 6 has the same rule.

**Not tried.** A host could ask the other openers before its first round after a start. That costs each such round up to a crossing of the mesh.

**Tests.** `TestActingHostThatHasJustReturnedSpoilsNoSlot` is expected to fail, and `TestActingHostThatReturnedAWhileAgoSpoilsNoSlot` is its control.
