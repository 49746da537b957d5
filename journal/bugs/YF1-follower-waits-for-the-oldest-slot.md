# YF1: a follower on a host that is no voter got no outcome while nobody could say where the history begins

State: fixed

Found by the simulator, in 1 of the first 2,000 schedules that had a follower.

**How it showed.** The cursor had begun on a voter before the authority's first round, so its place began at the first slot ever. On a host that is no voter it then got neither saved tallies nor an error.

**Cause.** So far behind, the host asks where the history begins before it reads. That needs a quorum of voters that are sure of their disks, and a read of a saved tally needs only one holder. The host asked again for ever, and read nothing.

**Fix.** Without an answer it reads from just before the cursor's first outcome, or before the present. The older slots stay owed, and it asks again each time that it has reached the present.

**Test.** `TestFollowerOnAHostThatIsNoVoterGetsSavedTalliesThoughNobodyKnowsTheOldestSlot`.
