# WC1: after a forced handover beside a restored voter, an id was saved twice

State: fixed

Found by a model-run test of the core of voting, on real hosts.

**How it showed.** One of five voters was down while an id was saved. The other four were lost, and one of those was put back from an older image. A forced handover revoked three. The retry of the id got a second tally.

**Cause.** Two voters of five meet every quorum. Once all who were left had answered, a comparison took that as proof that no id was lost, though both had restarted with no voucher and had never heard their referees.

**Fix.** Where a term was overridden, and so many of its voters have left that the rest cannot referee each other, the rest prove that only if they would still meet every quorum without any one that has so restarted (`speakFor` in `history/enough.go`). Otherwise the earlier ids count as lost.

**Test.** `TestOverrideBesideARestoredVoterFreesNoID`.

**Cost.** If one of two survivors of five has rebooted, undated and earlier ids are refused for a day, as the limits already said of a forced handover. Ids with a later date are not touched.

**What failed.** The same rule for every term made four voters refuse undated ids for a day after two new disks and two reboots, which `TestTwoNewDisksWaitForADeadVoterAndNameItUntilItIsBackOrRevoked` forbids. An old disk there would be the third bad one, and that is [K13](K13-second-lost-disk-counts-as-a-liar.md).
Without the demand of an override, schedules 5635 and 9223 refused undated ids after ordinary changes of keys and voters. The same old disk there, with no override, has not been tried.
