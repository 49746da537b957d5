# TR1: a slot that was ceded to an only voter stayed overdue for good

State: fixed

Found by the simulator: `qmesh-lab simulate --from 2200029134 --count 1` broke T3. Commit 76b96604 breaks it too.

**How it showed.** An opener crashed in its round while terms were queued. The slot was ceded from term to term, until it reached one with a single voter, which had restarted since the slot began. Nobody closed it.

**Cause.** A restarted only voter closes no slot without a lock or the opener's word, since its disk may lack a tally that it saved there ([KH4](KH4-open-slot-stops-pruning.md)). That rule also covered slots in which its term could never have saved one.

**Fix.** It closes an earlier term's round in a slot that lies before the certified start of its own term.

**Test.** `TestOnlyVoterClosesACededSlotFromBeforeItsTermThoughItHasRestarted`, and that schedule. It was not run on real hosts.

**Cost.** None.
