# UC1: a new machine that was enrolled without `--readmit` passed for a rotation

State: fixed

Found by model-run tests of the fixes of [TC6](TC6-readmitted-host-loses-its-messages.md) and [TC3](TC3-readmitted-hosts-pass-for-holders.md), on real hosts.
The old machine ran, `publish` asked it nothing, and it halted with its queued messages. With a second archiver retired in that manifest, all pruned tallies left the mesh.

**Cause.** A manifest calls each changed key a rotation unless the operator says otherwise, and every check took a rotated host's disk to stay.

**Fix.** `publish` asks each running host whose key changes which key waits in its folder, and refuses a rotation to any other. No host vouches for history in the manifest that changes its key.

A mark in the enrolment would have let `draft` refuse. It was not built, since version 3's cure for a lost `host.key` is a new enrolment with no flag, and that loses nothing more.

**Test.** `TestRunningMachinesAreNotReplacedWithTheLastCopiesOrAsARotation`.

**What that left.** A dead machine cannot be asked. Its successor then counts as the old voter, so neither the review nor a non-voter's `status` says that a handover has lost its quorum. Nothing is lost by that.
The mark in the enrolment could cure the review, and only a new field in manifests the status. Neither was tried.

**Cost.** One more request between hosts. A rotation waits up to 6 s for a host that seems reachable and does not answer. A machine that is off or out of reach counts as lost, as for TC6.
A manifest that rotates some holders and retires the others may be refused: publish it as two.

**Second fix.** The mark in the enrolment: with `enrol --rotate` the present key signs the next, and `draft` refuses any other new key without `--readmit`. A lost `host.key` now needs that flag too.

**Test.** `TestNewMachineIsNotDraftedAsARotation` replaces the expected failure, whose manifest can no longer be drafted.

**The status** needed no field in manifests after all. A host knows that it lacks the key which a handover needs, and reports that. It then counts as no old voter, also if it has only lost its old key.
`TestOldVoterThatLacksItsOldKeyDoesNotCountTowardsAHandover`.
