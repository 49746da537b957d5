# QE8: an honest host whose disk was low stayed suspect

State: fixed

**Found by** a model-run test of clocks and disks, on real processes.

**How it showed.** A host had less room than its log leaves alone. It voted and relayed, and after 130 s both neighbours still said that it had not met their audit challenges.

**Cause.** Blocks that could not be written were dropped after 2 s, and a quiet neighbour asks every 4 s.

**Fix.** While the disk fails or is short of room, the latest 32 batches stay in memory, up to about 4 MiB.
The same report suspected that one failed write leaves a hole in a segment, which reads as damage. It did. That batch is now written again ahead of the next.

**Tests.** `TestLatestBlocksCanBeAuditedWhileTheDiskTakesNone` and `TestWriteThatFailsOnceLeavesNoHole`.

**Cost.** That memory.
