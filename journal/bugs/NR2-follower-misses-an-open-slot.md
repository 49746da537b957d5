# NR2: A new follower never gets the outcome of a round that was overdue

State: open

Found by a model-run test of cursors, after marks had gained exceptions ([KH4](KH4-open-slot-stops-pruning.md)).

**Cause.** `api/position.go` counts all slots below the mark as delivered, the exceptions too. A host that is no voter goes by its own log for what is open. No fix was tried.

**Test.** `follower-over-an-open-slot.py`, an expected failure.
