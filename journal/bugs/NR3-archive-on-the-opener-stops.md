# NR3: `archive` on a round's opener never goes past a slot that cannot close

State: open

Found by a model-run test of archives.

**Cause.** `archive/reader.go` passes only a slot that reads `overdue`, and the opener reads it as failed, with no evidence. No fix was tried.

**Test.** `archive-on-the-opener-stops-at-an-open-slot.py`, an expected failure.
