# FH6: a replaced or damaged archiver does not refill

State: fixed

Found by model-run tests of pruning and of the operator's tools. Replacing the other archiver's disk then lost the pruned history.

**Cause.** A refill began only under a mark of the newest term, which a new disk may never see, and a damaged row began none.

**Fix.** An archiver refills from every keeper at each start, with no upper end and whatever marks it knows, and from slot 0 when the store says that it has lost a row.

**Cost.** An archiver that restarts says that it is refilling until each other keeper has answered.

**Test.** `TestArchiverSaysThatItRefillsThoughItKnowsNoMark`, `TestArchiverRefillsWhatItsStoreHasLost`.
