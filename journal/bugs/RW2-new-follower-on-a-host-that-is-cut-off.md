# RW2: a follower that began while its host was cut off missed a round that was then overdue

State: partly fixed

**Found by** the design of [NR2](NR2-follower-misses-an-open-slot.md)'s fix, and shown in the simulator: on a host that is no voter, and on a voter that had just started.

**Cause.** A cursor awaited an earlier slot only if its host heard of the round while it had no outcome. An outcome does not say when it was certified.

**Fix.** Voters remember when their last 256 late rounds ended. A survey can ask which were awaited at some time since a follower began (`api/inquiry.go`).
A host that is no voter asks once for each new follower. A voter asks only if it learns of an earlier outcome that the follower does not await.

**Test.** `TestNewFollowerGetsARoundThatWasOverdueThoughItEndsBeforeItsHostHearsOfIt`. It also shows that a round which had ended before the follower began does not come.

**Cost.** At most one more survey a second on each host.

**Still open.** Only the incarnation under which a follower began knows when that was, and voters keep the ends in memory. So the round is still missed if the agent changes hosts, or the host or most voters restart, before the host has asked.
`TestNewFollowerGetsARoundThatWasOverdueThoughItsHostRestartsBeforeItHearsOfIt` shows it.
A wall-clock time in the cursor would cover a restart, but a host that is cut off may have a wrong clock, and a slow one would give the follower old orders as new.
