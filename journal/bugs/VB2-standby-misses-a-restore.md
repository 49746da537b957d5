# VB2: a standby that was down through a restore held back the next shed

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it showed.** On a topic with no read-back, gateways shed 60. The standby was down while the writer restored to 0, and until that order had expired. After a takeover, the next sag's 30 was `held_back`.

**Cause.** An expired order never changed the standby's record of the last value.

**Fix.** That of [VB1](VB1-restarted-standby-forgets-a-lower-amount.md).

**Test.** Its test went with the marks that gateways shared (now `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`).

**Cost.** None.

**What is left.** If the machine boots before the standby starts, or the two share no `/dev/shm`, nothing tells it that the restore was sent. A shed might then lower the amount, so it is held back and pages.
No fix was tried. Its expected failure went with the marks that gateways shared (now `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`).

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A level has a read-back, and each gateway goes by that.
Tests: `TestStandbyGoesByTheReadBackAndNotByWhatWasOrdered`.
