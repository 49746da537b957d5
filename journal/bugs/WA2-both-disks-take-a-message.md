# WA2: an `acknowledged` message is lost with no gap if both hosts lose their disks

State: limit

Known issue (Sending messages): An acknowledged message is lost with no gap if both hosts lose their disks.

**In version 5.** The sender's next message has `after_start`, so the loss is not silent. See `TestLossThatLeavesNoGapMarksTheNextMessage`.

**Seed 9102** of the outside check `post` shows it. In a traced run, three messages were acknowledged 0.3 s after a backup of the sender's host, and their program ended. That backup was restored 0.9 s later, and an older disk at the receiver's host 2.9 s after that, before its slow agent had taken them. The next message had `after_start`. The receiver's host does not refill the sender's, so the two losses need not be close together.

The rest of this page tells of version 4.

Found by model-run checks of clients' records, on real hosts, in runs that wiped or restored both ends within seconds. The checker accepts such runs, so the losses were found by reading its traces.

**Cause.** Such a message is on two disks. Both were lost before either host could refill the other, and the agent never sent it again.

**Why no fix is possible** with two copies. Nothing that is left differs from a mesh in which it was never sent. A note on a third host was built for [KW8](KW8-queued-on-a-lost-disk.md), and failed.

**Test.** Its expected failure became `TestLossThatLeavesNoGapMarksTheNextMessage`.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.

Of five further seeds of `post` on disks that fail, 5715 shows it too: both hosts were wiped within 0.2 s.
