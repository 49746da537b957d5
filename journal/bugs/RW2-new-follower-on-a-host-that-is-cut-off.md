# RW2: a follower that began while its host was cut off missed a round that was then overdue

State: fixed

**Found by** the design of [NR2](NR2-follower-misses-an-open-slot.md)'s fix, and shown in the simulator: on a host that is no voter, and on a voter that had just started.

**Cause.** A cursor awaited an earlier slot only if its host heard of the round while it had no outcome. An outcome does not say when it was certified.

**Fix.** Voters remember when their last 256 late rounds ended, on disk too. A survey can ask which were awaited at some time since a follower began (`follow/inquiry.go`).
A host that is no voter asks once for each new follower. A voter asks only if it learns of an earlier outcome that the follower does not await.
Until a quorum has answered, the cursor also holds the date of its beginning. Another host, or the same after a restart, asks from that date, once a neighbour agrees with its clock.

**Wrong guess.** A date was first left out, since a slow clock would give a follower old orders as new. But that clock also chooses the cursor's first slot, so the date makes nothing worse.

**Tests.** `TestNewFollowerGetsARoundThatWasOverdueThoughItEndsBeforeItsHostHearsOfIt`, and those in `follow/inquiry_test.go`. They also show that a round which had ended before the follower began does not come.

**Cost.** At most one more survey a second on each host. A voter writes up to 2.5 kB for each round that ends over a period late. Cursors have a third version, 6 bytes longer for each authority while they hold a date. The earlier ones still open, and hold none.

**After lost disks.** An outcome that is copied does not say when it ended, so the round was still missed if most voters lost their disks before any host had asked.
A voter now counts a copied round as awaited until it copied it, if closers had ended it. A follower may so get an unexpired round that ended just before it began.
`TestNewFollowerGetsARoundThatWasOverdueThoughTheVotersLoseTheirDisksBeforeItsHostHearsOfIt`.

Counting every copied round so was rejected: after a move to new voters, each new follower would get the orders from before it began. An opener that finished its own round had the outcome then.
