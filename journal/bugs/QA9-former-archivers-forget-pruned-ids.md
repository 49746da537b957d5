# QA9: former archivers that became voters saved a pruned id again

State: fixed

Found by a model-run test of handovers, on real hosts. It took an `archive_keep_s` of under a day. Version 3 refused the id.

**Cause.** An archiver keeps no index of ids. When it became a voter it indexed only the records that it still held, and not the ids that it had kept of pruned ones.

**Fix.** It indexes both.

**Test.** `TestFormerArchiversThatBecomeVotersKnowTheIDsThatTheyHavePruned`.

**Cost.** None.
