# FQ14: a host whose clock had been ahead freed a culprit at a rotation

State: fixed

**Found** by a model-run test of wrong clocks. The opener had dated the proof an hour late, and counted the culprit's ballot.

The cause is that of [KS1](KS1-thief-of-a-retired-key.md). No clock is read now, so all hosts with the same proofs and manifests agree, and the rotation is [refused](KS2-rotated-cheat-votes.md).

**Tests.** `TestRotatedCulpritAlarmsEveryHostUntilItIsReadmitted` and `TestRotationEndsNoQuarantineUnlessTheOperatorAsks`.

**Cost.** None that is known.
