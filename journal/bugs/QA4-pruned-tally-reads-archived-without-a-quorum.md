# QA4: while a handover waited, a pruned tally read `archived` though the archivers were up

State: fixed

Found by a model-run test of handovers, on real hosts. Version 3 read it as saved.

**Cause.** A read asked the archivers only once a quorum of the newest term had answered.

**Fix.** It asks them once any term's quorum has answered, or after 0.4 s. A pruned slot no longer waits for the newest term either.

**Test.** `TestPrunedTallyIsReadThoughTheNewestVotersHaveNoQuorum`.

**Cost.** None.
