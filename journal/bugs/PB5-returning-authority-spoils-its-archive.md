# PB5: the first tallies of an authority that came back could not be judged later

State: fixed

Found by a model-run test of the operator's tools. An authority was retired and brought back, and its old term voted until the handover. After two keys were rotated, the whole archive failed `verify`.

**Cause.** The fix of [FQ3](FQ3-retired-keys-allow-an-action.md) wanted trusted keys for every slot after a retirement's date, also for those after the return, which the new term's boundaries vouch for.

**Fix.** That holds only for the slots between the two manifests' dates.

**Test.** `TestTallyOfAnAuthorityThatCameBackVerifiesAfterItsKeysAreRotated`.

**Cost.** None.
