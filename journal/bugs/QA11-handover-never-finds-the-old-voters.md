# QA11: a handover never happened, with both quorums up

State: fixed

Found by a model-run test of handovers, on real hosts.

**How it showed.** After three moves, the voters restarted while a fourth waited. No round was saved in 60 s. Version 3 saved one.

**Cause.** Voters that are leaving take the authority up only when their term is called. The new voters had no boundaries, asked only each other, and called terms whose hosts were retired.

**Fix.** They also ask a voter of the terms in between, most often of the latest.

**Test.** `TestNewVotersFindTheTermInForceThoughItsVotersHaveRestarted`.

**Cost.** One more question each half period, from a voter that lacks the boundaries of two terms or more.
