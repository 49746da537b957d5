# UH1: `publish` let new machines replace the last holders, or the voters of a waiting handover

State: fixed

Found by a model-run test of the fixes of [TC3](TC3-readmitted-hosts-pass-for-holders.md) and [TA7](TA7-retirement-stops-a-waiting-handover.md), on real hosts.
One manifest readmitted both running archivers on new machines, and all pruned tallies were lost. Another did so with two old voters while their handover waited, and no round was saved again.

**Cause.** Those fixes took a readmission for the operator's word that the disk may go, and checked nothing unless a host was retired.

**Fix.** A running machine that [lacks the next key](UC1-new-machine-passes-for-a-rotation.md) is checked as a retired one is.

**Test.** `TestRunningMachinesAreNotReplacedWithTheLastCopiesOrAsARotation`. The handover's case was run on real hosts only.

**Cost.** A stolen host that is not quarantined can hold up its readmission, until it is revoked.
