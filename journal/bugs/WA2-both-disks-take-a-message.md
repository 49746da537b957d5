# WA2: an `acknowledged` message is lost with no gap if both hosts lose their disks

State: a limit, and marked

Known issue (Sending messages): An acknowledged message is lost with no gap if both hosts lose their disks.

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossThatLeavesNoGapMarksTheNextMessage`.

**Not traced.** A model-run outside check (`post`, seed 9102) lost acknowledged messages with no gap after both hosts got old disks. That fits this limit, but its cause, and whether the next message was marked, are not established.

The rest of this page tells of version 4.

Found by model-run checks of clients' records, on real hosts, in runs that wiped or restored both ends within seconds. The checker accepts such runs, so the losses were found by reading its traces.

**Cause.** Such a message is on two disks. Both were lost before either host could refill the other, and the agent never sent it again.

**Why no fix is possible** with two copies. Nothing that is left differs from a mesh in which it was never sent. A note on a third host was built for [KW8](KW8-queued-on-a-lost-disk.md), and failed.

**Test.** Its expected failure became `TestLossThatLeavesNoGapMarksTheNextMessage`.
