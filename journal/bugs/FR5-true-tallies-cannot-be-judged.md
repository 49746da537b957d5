# FR5: true tallies and archives were "cannot judge"

State: limit

Known issue (Reading history): A retired authority's last tallies cannot be judged once its keys are revoked, until a later draft is cleared.

Found by model-run tests of rounds, the record and the operator's tools.

| After | Cause | Fix | Test |
| --- | --- | --- | --- |
| a retirement | A round between the draft and the publishing lay past the term's end | [FQ3](FQ3-retired-keys-allow-an-action.md): it is genuine while its keys are trusted | `TestTallySavedBetweenTheDraftAndThePublishingOfARetirementVerifies` |
| an override past a waiting term | Only the next term's start ended a term, and that one had none | A forced start ends it too | `TestTallyOfAWaitVerifiesAfterAnOverridePassesTheWaitingTerm` |
| later terms | The excerpt lacked the sheet of the boundaries' signers | `Evidence.Terms` names it | the same |
| any later manifest, for a whole archive | Each file was judged alone | [NO4](NO4-archive-during-a-draft-cannot-be-judged.md): the indexes carry the manifests and boundaries | `TestArchiveThatWasWrittenWhileDraftsWaitedIsJudgedByLaterManifests` |

**What that left.** If over a third of a retired authority's keys are then replaced or revoked, its rounds from after the retirement's date cannot be told from a thief's. Only the operator
could sign the last slot, and manifests have no field for that. Such a field was not tried.

**Tried.** A verifier took those rounds whatever had become of their keys, since they are never in force. The true tally then verified. So did one that revoked keys made after the retirement, as genuine and expired
(`TestLaterManifestGivesARetiredAuthoritysKeysNoMoreSlots`). That is a wrong answer in place of "cannot judge", and was not kept.

**Cost.** Archive indexes carry manifests and boundaries.

**Second fix.** Format 3 has that field: an end. `qmesh manifest clear` asks the term's hosts for its last round, and `sign` wants the end before a manifest replaces or retires one of those keys. A thief gains no slot past it.
A revocation waits for nothing, so after one the verdict is "cannot judge" until any later draft has been cleared. The review says so. See [one-door](../one-door.md).
The same goes for the tallies that a term saved while its successor waited, if the authority is then retired. No boundaries will ever show those, so the end is given to the newest term that has begun.

**Tests.** `TestTallyOfAWaitVerifiesAfterItsAuthorityIsRetired`, `TestLastTallyOfARetiredAuthorityVerifiesAfterItsKeysAreRotated`, `TestRevocationWaitsForNoEndAndALaterOneMendsIt`, `TestNoEndIsNamedThatMayLeaveATallyOut`.

**Why the rest stays.** In one run the voters save a tally between the draft of their retirement and its publishing. In another a thief makes the same bytes later, with the keys that are then revoked.
A verifier has the same tally and manifests in both, so it says "cannot judge" until an end is signed.

`TestLastTallyOfARetiredAuthorityVerifiesJustAfterItsKeysAreRevoked` is expected to fail, and `TestRevocationWaitsForNoEndAndALaterOneMendsIt` is its control.
