# FH11: an id is saved again by voters that lack it

State: fixed

Found by model-run tests of rounds and of pruning: voters that were still copying, that had given up on the ids of pruned rounds, or that had held the round only as archivers.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md). The lists of pruned ids end by the same rule as pages do. A host that keeps a record while it is no voter indexes its records again when it becomes one, before it votes.

**Test.** `TestNewVotersWaitForTheIDsOfPrunedRounds`, `TestArchiversThatReturnAsVotersKnowTheIDsThatTheyHold`.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md). An archiver that becomes a voter reads a day of its records before it votes.
