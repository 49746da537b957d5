# QC9: `archive` on a host that never voted ended a retired authority early

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The authority had lost its quorum with its retirement. The archive lacked the two rounds that were saved after the draft, and `archive` and `decisions` exited with 0.

**Cause.** The archive ends after the last round that its host knows of. A host that had restarted knew of none, and asked nobody.

**Fix.** Such a host asks all the last voters, openers and archivers that are left for their newest round, and fails unless each answers.

**Test.** `TestOutsiderNamesTheLastRoundOfARetiredAuthorityThatLostItsQuorum` and `TestOutsiderLearnsARetiredAuthoritysLastRoundOnlyFromAllWhoMayHoldIt`.

**Cost.** While one of them is down, `archive` must run on a host that holds the history.
