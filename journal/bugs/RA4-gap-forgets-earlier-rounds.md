# RA4: after a `data_loss`, a follower could miss earlier tallies in silence

State: fixed

**Found by** a model-run check of clients' records. A voter that had been down still held three rounds that the others had pruned, and lacked the three after them. Its error named only the later ones. The follower went on at another host, and never heard of the first three.

**Cause.** The error's cursor passed the later slots, and no longer said that a round lay before them. The next host saw no sign of one.

**Fix.** The slots that a cursor passes await the last round that the host holds before them, as a delivered round awaits the one that its motion names.

**Test.** `TestCursorPastAGapStillAwaitsTheRoundsThatItsHostHeld`.

**Cost.** None.
