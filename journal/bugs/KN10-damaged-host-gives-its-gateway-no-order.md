# KN10: a host that waited for a dead neighbour gave its gateway no order

State: fixed

**Found** by a model-run review of the journal, as a cost of [KS4](KS4-restored-key-file.md)'s fix. A host whose store was damaged, or whose key file got a `chown`, refused all agents while one neighbour was dead or mute. Its gateway shed nothing.

**Cause.** Both look like a restore, after which a host takes no credential until every neighbour has said whether any was replaced.

**Fix.** In such a wait agents may read rounds, once the neighbours within reach have answered, as after a boot. That is all that a trip needs. Votes, proposals, motions, messages, the voters' word for a close, and the operator's and viewer's credentials still wait.

**Not changed.** A `data/` that is lost with no damaged file left in it, or is behind the machine's voucher, still gives nothing. Someone has just recovered that host, and can run `qmesh credential --all --replace`.

**Cost.** A whole folder that is restored with no voucher to show it looks like a `chown`. An agent's replaced credential can then read rounds, while every neighbour that knows better is out of reach.

**Test.** `TestHostThatWaitsForADeadNeighbourGivesOrdersUnlessItsDataWasLost`.

**A slip on the way.** The first form of the fix listed the data folder as the API opened, so a host whose data was a hung mount served no API. The case `data_is_a_mount_that_hangs` of `.ci/check-field` caught it. The folder is now listed only if the store has reached it.
