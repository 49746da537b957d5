# CM1: a long audit stalled for 3 s every 85 pages, and made suspects of its path

State: fixed

**Found** by timing each command. `qmesh audit` took 21 s for a log of 16 MiB five hops away, where the first release took 5. At that pace 2 GiB take 45 minutes, of the 60 that the command allows.

**Cause.** Pages had shrunk to 32 KiB, for thin links. A host handled only 40 packets a second from one asker, after the first 64, and dropped the rest. The asker waited 3 s for each, and then counted the path as lossy.

**A wrong guess.** We blamed the round trip for each page, and built reading ahead first. The time did not change.

**Fix.** Fetches are bounded by their own line alone. A host serves 5 MB a second, or 1.3 while it holds messages back for its rounds. The command keeps four pages on their way if the last took under 250 ms.
The same audit takes 3.6 s. We did not time this fix without the reading ahead.

**Tests.** `TestALongAuditLosesNoPageAndGivesWayToOverload`, `TestAnAuditReadsAheadOnlyOverAQuickPath`.
