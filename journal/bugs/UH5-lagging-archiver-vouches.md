# UH5: `publish` retired the only archiver with a retired authority's last tallies

State: fixed

Found by a model-run test of the operator's tools, on real hosts. One archiver was cut off during the last rounds. The voters were retired, the other archiver was stopped, and its retirement was taken.

**Cause.** The check wanted only the pruned rounds of the archiver that stays, since the voters hold the rest. Here the voters were gone.

**Fix.** With a quorum of them gone, the archiver that leaves must answer, and hold nothing newer than one that stays.

**Test.** `TestArchiverThatMissedARetiredAuthoritysLastTallyDoesNotVouchForTheOther`.

**Cost.** Where some authority's voters are gone, a dead archiver must be revoked, and cannot be retired.
