# LP5: after a move, a saved id was called passed

State: fixed

Found by a model-run test of the fixes, on real hosts. An agent moved to a new opener with no vote. While that copied history, the retry of a saved id got `aborted`, which tells the caller to give the order under a new id. 8 s later the same retry got its saved round. The fix of [the order of proposals](../order-of-proposals.md) had brought it in.

**Cause.** `Trace` made the checks for opening a round. Those let a host go on in doubt, since the voters refuse a repeat. But `Trace` asks no voter.

**Fix.** A host says that an id has no round only if it takes part in the term in force, and has no doubts about that id. Until then the proposal waits, or is told that the host cannot tell.

**Rejected.** To wait only while `Recall` has doubts: until its term begins, a new opener has none about an id that is dated after its start. The test failed with either check alone.

**Cost.** On a new opener, a proposal that was truly passed is told so only after the handover. On any host in doubt, it is told only after the referees have answered.

**Left.** A keeper that restarts can miss the save, and still serve its copy of the place. That is why the new opener took the id for passed.

**Test.** `TestNewOpenerWithNoVoteCallsNoSavedIDUnsaved`.
