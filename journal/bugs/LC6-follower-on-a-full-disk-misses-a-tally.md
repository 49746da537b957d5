# LC6: a follower on a full disk never got a tally that its host had missed

State: fixed

**Found** by a model-run test of the core, on real hosts. It got all later ones, and no error.

**Cause.** A voter's followers rely on its store, and a host copies no history while its disk takes no writes.

**Fix.** Meanwhile their outcomes are read through the mesh, as on a host with no vote. To copy them instead would pile them up in memory.

**Cost.** About one read a second for each followed authority, while the disk fails. A stream takes up to 10 s to begin that.

**Test.** `TestFollowerOnAFullDiskGetsATallyThatItsHostHasMissed`.
