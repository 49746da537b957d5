# ZM1: after two restores, a message came ahead of a gap, with no mark

State: fixed

Found by the simulator, in 1 of 10,000 schedules (seed 1367 at cf825e8a).

**Cause.** A sender's host took a message that expired, and then one of another session. On an older disk it took the second again, which gave that its place in the inbox.
The newer disk then came back, and its gap stood behind. The message was handed over under its first life, which the receiver knew, and so without `after_start`.

**Fix.** A message that goes under another life than the one that placed it has the mark.

**Tests.** `TestMessageThatAnOldDiskPlacedAheadOfItsLifesGapIsMarked`.

**Cost.** That mark may come where nothing was lost.
