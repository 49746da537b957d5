# RA3: a restored voter and one that had missed a move hid a term, and `publish` retired its only copies

State: fixed

Found by a model-run test of the fix of [QF4](QF4-undone-move-stops-the-archive.md), on real hosts. That fix caused it.

**How it showed.** An override passed over a term that had saved a tally. Its successors stopped copying without it, saved its id again, and let its hosts be retired.

**Cause.** Once all had answered, two of four voters were enough to say that the term before had never stopped, though the other two had signed the stop.

**Fix.** It takes a quorum, as it did for a read.

**Test.** `TestRestoredVoterAndOneThatMissedAMoveDoNotHideItsTerm`.

**Cost.** If a third of the old voters have new disks, an undone move leaves the voters copying until its absent hosts are retired.
